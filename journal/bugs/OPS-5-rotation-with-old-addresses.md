# OPS-5. A rotation took the addresses of an earlier attempt, and could lock the administrator out

State: fixed.

**How it showed.** Found by an independent tester of the operator's tools. An `admin rotate` failed while the cluster was down, and all nodes were later replaced. The next one ended the working token, and could never finish.

**Cause.** The command reused the whole of `FILE.pending`, and so tried the new token at the old addresses. `site rotate` and `reader rotate` wrote those addresses into the new credentials.

**Fix.** Only the token is taken from that file.

**Cost.** None.

**Test.** `TestARotationTakesOnlyTheTokenFromAnEarlierAttempt`.

**Tried on the real system.** An independent tester killed 60 rotations at random moments, and each finished when it was repeated.
