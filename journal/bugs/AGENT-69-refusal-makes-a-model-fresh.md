# AGENT-69. A model that came while the site was refused was dated too late

State: fixed.

**Found by** an independent check of the agent and the client.

**How it showed.** A model was put beside a running agent in generation 2, while its proxy answered 403. With a bound of 6, it was listed as of generation 20.

**Cause.** A refused contact ended the turn before the model was dated.

**Fix.** The model is dated first, as it would be offline.

**Test.** `test_a_model_grows_older_while_the_site_is_refused`.
