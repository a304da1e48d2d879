# LIAR-2. Having a later model scored removed a site's warning

State: open.

**How it showed.** A named hospital uploaded one shard from its next model. Its warning went, with 46 of 47 faulty uploads live. A hospital that knew the reference labels so took the AUROC from 0.738 to 0.621 without being named.

**Cause.** Only a site's newest validation predictions are kept, so its older uploads are held to a far higher threshold, and no single class of them is tested.

**Test.** `test_a_warning_stays_while_the_faulty_uploads_do`.
