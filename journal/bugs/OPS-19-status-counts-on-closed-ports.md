# OPS-19. `status` counted on nodes at whose public addresses nothing answered

State: fixed, but for ports that stay silent.

**How it showed.** In an independent check of the operator's tools, two of three nodes listened on other ports than their addresses named. `status` said that the cluster could lose any one.

**Cause.** The command dials every node, but heeded only errors about certificates.

**Fix.** A refused connection or an unknown name also makes the node count as lost, if the credentials have that address.

**What stays open.** A firewall that drops packets looks like a slow link, and is not reported. `logitx doctor` at a site shows it. `TestStatusDoesNotCountOnANodeWhosePublicPortDropsPackets` is expected to fail.

**Test.** `TestAnOperatorsSlipsAreRefusedOrReported`.
