# STALL-5. Beside a narrow link, each small upload waited for a large one of every other site

State: fixed.

**How it showed.** With one node of three dead and the leader's link at 20 Mbit/s, a site with twelve uploads of 22 bytes waited up to 6 s. This was finding 24 of [the independent checks](../independent-check.md).

**Cause.** A turn for room in the node was one upload, whatever its size. Each of the twelve waited for 7 kB from each of a hundred sites.

**Fix.** A turn covers 4 kB of a request's uploads.

**Cost.** The room can be overdrawn by 4 kB for each open request.

**Test.** `TestASitesSmallUploadsDoNotEachWaitForEveryOtherSite`, and the scene `narrow-by-dead` of the black-box check.
