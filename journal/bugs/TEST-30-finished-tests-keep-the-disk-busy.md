# TEST-30. Finished Python tests kept the disk busy

State: fixed. Found by a reading of the tests, after [PAGE-8](PAGE-8-refusal-hidden-by-a-slow-clock.md).

**Cause.** Each of pytest's 12 workers has one cluster for all its tests, and many tests leave an exchange there whose generation lasts 1 ms. Its leader then steps the ledger's clock every 10 ms until the run ends.
One such cluster made 900 syncs a second and wrote 3.7 MB, against 75 and 0.2 MB for an idle one. All lanes share that disk. The clock also loses more time the more steps it takes.
Besides, each test's folder stayed, 22 GB in all.

**Fix.** After each test, the fixture `cluster` gives those exchanges a period of an hour, which brings the syncs back to 71 a second. A test that passes removes its folder.
A run of all but three files then left 3.2 GB, and the slowest sync of a probe beside six minutes of it took 0.18 s.

**Test.** None. No test's body has changed.
