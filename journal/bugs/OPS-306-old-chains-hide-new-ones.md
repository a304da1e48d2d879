# OPS-306. Old chains that were copied back hid the new ones

State: fixed.

**How it showed.** In an independent check, the job began again at chain 1 on a new disk, and the saved chains 3 and 4 were copied back. A revocation succeeded, and the replay of chain 4 exited with 0 without it.

**Cause.** A replay took the highest number for the latest, and the follower looked only at its own files.

**Fix.** A follower that sees a higher number begins a new chain before it confirms. A replay fails if a chain with a lower number begins after its end.

**Test.** `TestOldChainsThatAreCopiedBackDoNotHideTheNewOnes`. The script that showed it replaces the folder, for which the job now waits (FILE-203). It was rerun as a copy that deletes the copy of the mark, as the message says.

**Cost.** The follower lists its folder before each report.
