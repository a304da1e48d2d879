# AGENT-70. A withdrawn liar's model was called clean after a training that left it alone

State: fixed.

**Found by** an independent check of the agent and the client.

**How it showed.** A command that keeps its best model ended with 0. The model still had an AUROC of 0.02, and `status` no longer warned.

**Cause.** Any training that succeeded was taken to have replaced what the liar taught.

**Fix.** The notes name the discredited model, and `status` warns until the model has changed.

**Cost.** It also warns of a model that never took up the withdrawn site's labels, until a training changes it.

**Test.** `test_a_commands_model_is_reported_while_it_has_only_a_withdrawn_teacher`.
