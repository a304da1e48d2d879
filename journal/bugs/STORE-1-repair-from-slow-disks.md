# STORE-1. A repair from disks that seek slowly fetches almost nothing, and piles up threads on the healthy nodes

State: fixed.

**How it showed.** A wiped node had peers with cold caches, and disks of 150 reads a second. It fetched 53 of 240,000 uploads in 230 s. Each peer gained three threads a second,
which at full size would have reached Go's fatal limit of 10,000 within an hour.

**Cause.** A node that served a fetch sent nothing until 256 kB were ready. The asker left after 1.5 s of silence and requested the next batch, while the server read on.

**Fix.** The server flushes every 50 ms, and stops when a flush fails. A disk that hangs altogether would still have gained a thread with each request, so at most 256 reads
for peers are under way at once, and a request that gets no turn within 1.5 s is dropped.

**Test.** `TestARepairGoesOnAtThePaceOfSlowDisksAndPilesNothingUpAtItsPeers` and `TestPeersThatAskAgainAndAgainLeaveFewThreadsAtADiskThatHangs`.

**An independent attack** read the fix, and found nothing.
