# LEAD-19. `status` forgets flatter labels, and passes an agent that has long been offline

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** The warning of flatter labels was gone after one round. An offline agent whose receipts had expired said that its model was 0 generations old, and `status` exited with 0.

**Cause.** The first compared each round only with the last. The second gave what was so at the last contact as the present.

**Fix.** The model notes the earlier spread, and the warning lasts until that is back, or for a week. Offline, `status` says how old its facts are, and past the staleness bound and an hour that is listed as wrong.

**Test.** `test_a_fault_that_all_the_hospitals_have_mended_is_not_held`, and `test_an_agent_that_has_been_offline_past_the_bound_is_wrong`.
