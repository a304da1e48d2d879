# SITE-52. The agent overwrites a clinic's own model that is called `triage.onnx`

State: fixed.

**How it showed.** An independent check put a model of its own under that name. `check` said that all was ready, and the first turn replaced it and left no copy.

**Cause.** A model without the agent's metadata was taken for a damaged export.

**Fix.** `check` and each round refuse to replace a model that has none of the agent's nodes. A file that is no model at all is still replaced.

**Test.** `test_a_clinics_own_model_that_is_called_triage_is_not_overwritten`.

**Attack.** An independent check put a foreign model in place after a first round, behind a symbolic link, and with external weights, and each was left untouched while the turn, `check` and `status` failed. A model in ONNX Runtime's own ORT format under that name was still overwritten. Of 4,270 damaged copies of the agent's own file none was taken for foreign, but 48 raised a TypeError, which failed the round in the one case that was run through the agent.
The TypeError is fixed (`test_one_flipped_bit_in_a_nodes_name_does_not_stop_the_rounds`). A model in the ORT format is now spared too (`test_a_model_in_the_runtimes_own_format_is_not_taken_for_a_damaged_export`).
