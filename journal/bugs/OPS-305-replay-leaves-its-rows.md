# OPS-305. A replay left its unencrypted rows behind at a signal

State: fixed.

**How it showed.** An independent check saw a folder `logitx-replay-*` remain after SIGHUP.

**Cause.** Only a deferred call removed it, which SIGHUP, SIGKILL, SIGQUIT, a broken pipe and a second interrupt all skip.

**Fix.** The rows lie in files that are unlinked before their first byte, behind a file system whose names are in memory. A replay removes the folders that 0.4 left beside its output. Every command now ends cleanly at SIGHUP, so `export` and `node salvage` remove their folders then too. SIGKILL still leaves those two.

**Test.** `TestAReplayHasNoRowsThatAKillWouldLeaveAndRemovesThoseOfRelease04`. The script that showed it waits for the folder to appear, so it was rerun as a copy that waits for the open files and then looks for anything that is left.

**Cost.** One open descriptor for each file of the rows.
