# TEST-5. A test of long lists failed on crowded cores

State: fixed.

**How it showed.** `TestNothingOfALongListOutlivesAStateThatIsReplaced` failed twice under the race detector, beside other packages, with `catching_up`.

**Cause.** The test holds up its node's applier while it replaces the state, and a node that is 3 s behind rightly refuses. That step takes 0.65 s alone, and the failing run was seven times as slow. A sleep of 4 s there gives the same message.

**Fix.** `make test` runs it alone, still under the race detector. The test itself is unchanged.

**Test.** The same one.
