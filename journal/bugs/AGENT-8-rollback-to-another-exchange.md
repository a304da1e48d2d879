# AGENT-8. `rollback` puts another exchange's model into use

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** A trial's model came back, with two classes swapped.

**Cause.** Only the file's digest was checked.

**Fix.** A rollback tries the file first. It must load, and be for this exchange and its classes.

**Test.** `test_another_exchanges_model_is_not_gone_back_to`.
