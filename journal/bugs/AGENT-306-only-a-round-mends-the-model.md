# AGENT-306. A sound model scored nobody until the next round

State: fixed.

**Found by** an independent check.

**How it showed.** One damaged byte in a kept model's description made `predict` refuse the model in use. Offline turns did not mend it, and nothing was listed as wrong.

**Cause.** Only a round of learning looked at that file, and none was due.

**Fix.** Each turn describes the model again if the permanent record has its digest, and begins a round if the model itself is damaged. `status` lists whatever `predict` would refuse.

**Test.** `test_a_turn_with_no_round_due_mends_the_model`.

**Cost.** None.
