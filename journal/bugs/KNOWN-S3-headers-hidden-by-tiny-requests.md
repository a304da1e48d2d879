# KNOWN-S3. A token's surplus connections can hide large headers

State: fixed.

**How it showed.** By reasoning only. Beyond the 16 connections that a token protects, its holder could send hundreds of tiny requests and then most of a large header, and so take several times the port's 80 MiB.

**Cause.** What a connection has sent ahead is estimated, by taking each request's size and 64 bytes from what it has sent in all. A tiny request takes less than that, and the errors added up.

**Fix.** Such a connection ends before the errors can add up to the 2 KiB step in which bytes are charged. The first fix counted only requests, and an independent check got round it with a long host in the request's line, and round the second by putting that in the connection's first request.

**Cost.** A caller that keeps more than 16 connections to a node with one token makes a handshake for about every twenty requests on the others.

**Test.** `TestASurplusConnectionCannotHideAHeaderBehindTinyRequests` and `TestASurplusConnectionCannotHideAHeaderBehindALongHost`.
