# SITE-16. Deleting the exported file does not take the new head

State: fixed.

**How it showed.** The documents say to delete the file in order to take a head that was not kept. A running agent wrote the old head out again.

**Cause.** A missing file was written from the saved head, unless a round of learning was due.

**Fix.** A missing file starts a round, whose head has nothing to beat.

**Test.** `test_deleting_the_exported_file_makes_a_running_agent_take_the_new_head`, in python/tests/test_agent_triage.py. As first written, it began from a wrong model that stayed after a change of patients' codes. The fix of SITE-3 replaces such a model at once, which `test_a_model_that_is_wrong_on_the_cases_goes_whatever_its_recorded_loss` now requires. So this test begins from a new head that is really worse.

**An independent check** read the fix, and found nothing.

**Attack.** An independent check deleted the exported file while the agent was running with its link down, after a turn in which it had kept the earlier model. The agent wrote a different model, and not the old one again.
