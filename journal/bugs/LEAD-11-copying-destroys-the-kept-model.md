# LEAD-11. Copying a model over `triage.onnx` destroys the kept copy of the newest one

State: fixed.

**Found by** an independent check that followed earlier leads.

**How it showed.** After `cp triage-models/1.onnx triage.onnx`, model 2 was nowhere.

**Cause.** It was kept as a hard link.

**Fix.** It is a true copy. A link of release 0.2 is replaced at the first round or rollback.

**Cost.** One more model on the disk, and each is written twice.

**Test.** `test_a_folder_of_release_0_2_keeps_its_hold_and_gets_true_copies`.
