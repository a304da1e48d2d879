# SITE-94. After a restore, a fixed model's uploads count as those of one that learns

State: partly fixed.

**How it showed.** Found by an independent tester of the clients. A cluster was restored to before a fixed model was declared, and such models were then forbidden. The spool sent its uploads again, and they counted.

**Cause.** A model was declared only once, when it was numbered.

**Fix.** In each new history, and before any new model is numbered, the sender declares again the models that may still send something, if one of them is fixed. It uses their old ids and keeps their revisions.
Like a generation, the mark is the site's own word. An open sender can take 30 s to hear of a restore. An independent tester showed that if one upload leaves in that time, the model is never marked, and all of its uploads count.
The cluster then takes the declaration for a new model's, and gives it a higher revision. To keep the revision would need a change of the protocol, which has not been tried.

**Cost.** One more column in the spool. A site with a fixed model makes one more small request for each new model.

**Test.** `test_a_fixed_model_is_declared_again_after_a_restore`.
`test_a_fixed_model_is_marked_though_an_upload_left_before_the_restore_was_noticed` is expected to fail.
