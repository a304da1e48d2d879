# SITE-94. After a restore, a fixed model's uploads count as those of one that learns

State: fixed.

**How it showed.** Found by an independent tester of the clients. A cluster was restored to before a fixed model was declared, and such models were then forbidden. The spool sent its uploads again, and they counted.

**Cause.** A model was declared only once, when it was numbered.

**Fix.** In each new history, and before any new model is numbered, the sender declares again the models that may still send something, if one of them is fixed. It uses their old ids and keeps their revisions.
Like a generation, the mark is the site's own word. An upload that leaves before the sender has heard of the restore, which takes up to 30 s, is not marked.

**Cost.** One more column in the spool. A site with a fixed model makes one more small request for each new model.

**Test.** `test_a_fixed_model_is_declared_again_after_a_restore`.
