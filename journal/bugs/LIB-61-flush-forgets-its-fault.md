# LIB-61. `flush` could return early with no answer and no error

State: fixed. Found by one failure of `test_a_revoked_token_is_an_error_and_loses_nothing` on an overloaded machine.

**Cause.** `flush` stops waiting when the sender has a new fault, such as a revoked token. It then read the fault again in order to raise it.
A sender with a fault gives up its turn, and forgets the fault if another client of the same spool takes the turn. If that happened between the two readings, `flush` returned an empty list.
The uploads stayed in the spool.

**Fix.** `flush` raises the fault that it has read.

**Test.** `test_a_fault_that_ends_a_flush_is_raised_though_another_sender_takes_the_turn` takes the turn away at that moment, and fails without the fix. The test that found it is unchanged.
