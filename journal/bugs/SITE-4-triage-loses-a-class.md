# SITE-4. The triage model loses a disease when the only site that knows it is away

State: fixed.

**How it showed.** A clinic had learnt a class from the consensus alone. The hospital that knew it was away for longer than the staleness bound, and the next export gave NaN in that class for every patient.

**Cause.** The held-out cases cannot judge a class of which the site has no case, so the new head seemed no worse.

**Fix.** The new head takes over the old one's column for any class that it lacks. That is impossible after a change of backbone, and under a softmax, so there the old file stays. `status` says so, and how to take the new one anyway.

**Cost.** A better model can wait for as long as those sites are away.

**Test.** `test_the_triage_model_keeps_a_class_while_the_only_site_that_knows_it_is_away` and `test_a_softmax_keeps_a_class_while_the_consensus_lacks_it`, in python/tests/test_agent_triage.py.

**An independent check** found that a class was also kept if its only teacher had been withdrawn for lying. That is [SITE-37](SITE-37-what-a-withdrawn-site-taught.md).
