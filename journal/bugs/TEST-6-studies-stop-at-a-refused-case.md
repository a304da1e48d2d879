# TEST-6. The studies stopped at a case that the client refuses

State: fixed.

**How it showed.** `python -m network.real_predictions` ended with `BadInputError` at the case of a hospital that gives probabilities as validation logits. `make study` has the same case.

**Cause.** The client has learnt to refuse that mistake since the studies were run.

**Fix.** The case is removed from both, since no site that uses the client can make the mistake any more. Its rows stay in the journal's tables. Neither study has been run in full since.

**Test.** `test_no_fault_gives_validation_logits_that_the_client_refuses`.

**An independent check** found that no demand was lost with the case, and saw the new test fail with the old faults.
