# AGENT-68. The agent replaced a link in place of the triage model

State: fixed.

**Found by** an independent check of the agent and the client.

**How it showed.** `triage.onnx` was a symbolic link to the file that the triage software uses. That file kept a withdrawn liar's model, with an AUROC of 0.02, while `status` said "all is well".

**Cause.** The new model was renamed onto the link.

**Fix.** Rounds and rollbacks replace the file to which the link leads.

**Cost.** The agent must be able to write in that file's folder.

**Test.** `test_the_triage_model_is_written_through_a_link`.
