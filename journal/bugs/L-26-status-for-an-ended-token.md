# L-26. A cut-off node shows its status to a token that has ended

State: open.

**Found by** a reading of the page on security.

**How it showed.** A node that has missed a rotation shows the old token its status, activity and metrics. That page also says that an invitation's code is unsigned, and that a local user can take a marker's directory in `/dev/shm`.

**Cause.** Those routes need no majority, so that an operator can see why there is none.

**Fix.** None was tried. Refusing a token that no majority has confirmed lately would refuse the operator in the same outage. A code cannot vouch for itself.

**Test.** `TestANodeThatHasMissedARotationShowsTheOldTokenNoStatus` is expected to fail. The other two have no test.
