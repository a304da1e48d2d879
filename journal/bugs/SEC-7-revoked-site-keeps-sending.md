# SEC-7. Revoking a site did not end its open upload requests

State: fixed.

**How it showed.** Five seconds after a revocation all 16 requests of the site were open. Its packed frames of empty DEFLATE blocks cost 4 ms each, and kept both cores of the node busy.

**Cause.** The loop over a request's frames never looked at the caller again. Frames were unpacked before they took a turn.

**Fix.** The loop checks the caller at a frame's arrival, at most every 250 ms, and ends the request with `bad_token`. A request that sends nothing ends after the usual 60 s.
A frame that needs the general decoder now waits for its site's one turn at it, and the site then rests three times as long as the work took. So a site that has not been revoked gets a quarter of a core for such frames.

**Cost.** A client that packs with back-references or stored blocks is limited in the same way. Neither of ours does so for ordinary predictions.

**Test.** `TestRevokingASiteEndsItsOpenUploadRequests` and `TestASiteThatSendsCostlyFramesCannotStopTheOthers`.

An independent check read the fix and found nothing.
