# SITE-93. A receipt from before a restore is saved after it, and never looked up

State: fixed.

**How it showed.** Found by an independent tester of the clients. A sender was paused with a receipt in its socket. The cluster was restored, and another process that shared the spool noticed that first. The sender then saved the receipt, and the upload was gone with no word.

**Cause.** A new history reopened only the uploads that had a receipt at that moment.

**Fix.** The spool counts the histories that it has seen, and an upload is sent or looked up under the count of that moment. An answer is not saved if the count has changed since. The upload is then still in doubt, and is looked up.

**Cost.** One more lookup for each upload that is on its way when a new history is noticed.

**Test.** `test_an_answer_that_is_saved_after_a_restore_was_noticed_is_asked_for_again`.

**Tried on the real system.** An independent tester saw the first script hold, and one with an override, once each.
