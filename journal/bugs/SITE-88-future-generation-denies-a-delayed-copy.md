# SITE-88. After a restore, an upload that was refused as `future_generation` can still count

State: fixed.

**How it showed.** Found by an independent tester of the Python client and the agent, by a reading. We reproduced it with a proxy that gave the generation from before a restore, and then delayed the upload.
The client's lookup got `future_generation`, which `flush` returned as a refusal. The generation then advanced, and the delayed copy counted.

**Cause.** The cluster does not call that refusal final, but the client did, on the ground that such a model is never sent. One is, if a restore has put the generation back and the client has not heard yet.

**Fix.** An upload that has been sent, and has never had a receipt, gets `too_old` there, which means that it may count. Keeping it pending would have had the client send it later, under a generation that its model never learnt from.

**Test.** `test_an_upload_that_is_on_its_way_is_not_denied_when_a_restore_puts_the_generation_back`.

**Tried on the real system.** An independent tester saw an upload that was in flight across a real restore get `too_old`. No delayed copy was delivered.
