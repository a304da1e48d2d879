# AGENT-205. A new backbone let a refused table in

State: fixed.

**Found by** an independent check.

**How it showed.** A table with swapped columns was refused, and then learnt unchanged after a new backbone. The model fell to chance.

**Cause.** The last table was known only by its features, and the model in use only by its head. Neither applies to another backbone.

**Fix.** A case is also known by its files' stamps, and a model with an earlier backbone is run on the cases. So a table that goes wrong together with the change is refused too.

**Test.** `test_a_new_backbone_lets_no_misplaced_table_in`.

**Cost.** While the model in use has an earlier backbone, each round runs it on all the cases.
