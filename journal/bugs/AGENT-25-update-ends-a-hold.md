# AGENT-25. The update ends a hold that had outlasted a clinic's withdrawal

State: fixed.

**Found by** an independent check of the fixes to the agent.

**How it showed.** One poor hospital replaced what eight had taught under release 0.2.

**Cause.** Such notes lack the counts of level 2, so the fix of AGENT-2 took the old withdrawal for a possible majority.

**Fix.** A withdrawal that an earlier release has already outlasted ends no hold. `status` says that the model may be from withdrawn sites, since a model that AGENT-2 has harmed looks the same.

**Test.** `test_a_class_goes_if_most_of_its_teachers_may_have_been_struck_out`.
