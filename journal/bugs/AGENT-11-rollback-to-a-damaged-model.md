# AGENT-11. `rollback` puts back a model that the agent knew to be damaged

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** A file with zeroed weights came back, with an AUROC of 0.5.

**Cause.** The exported file was kept before it was tried.

**Fix.** A round keeps only a file that has passed its trial. One that a rollback finds in use is kept as untried, and is not put back. A rollback also compares the head with the file's notes, which finds such entries of release 0.2. A held file that is damaged is mended from its copy.

**Cost.** An entry of release 0.2 with damage only in its backbone's numbers is still put back.

**Test.** `test_a_damaged_file_is_never_gone_back_to_and_a_held_one_is_mended` and `test_a_damaged_model_that_release_0_2_kept_is_refused`.
