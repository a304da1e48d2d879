# SITE-35. A site with many cases takes the consensus for a lucky gain, and gets a worse triage model

State: fixed.

**How it showed.** `test_sites_with_no_code_end_up_with_better_models` failed now and then, in 2 of 3 runs at 33f31e5, because the hospital lost two of 300 test items. The test was right. In all six runs that were looked at, the hospital's log loss on the test items had risen from 0.045 to 0.10 or more, while `status` called the model better.

**Cause.** The learner took whichever head had the least loss on the held-out cases, however small the lead. The hospital's lead was about 0.1 standard errors in a typical round, against 1.4 to 6.7 at the clinics. The luckiest of many rounds was then kept.

**Fix.** A site with 50 held-out cases or more uses the consensus only if the gain is above its standard error. A smaller site chooses as before, since it has more to gain and cannot measure it. A model that was kept before this fix stays until it is beaten or deleted.

**Cost.** A large site goes without a gain that is too small for it to measure. The hospital's ECG model in that test used to gain 0.002 in AUROC.

**Test.** `test_a_site_with_many_cases_does_not_take_a_worse_consensus_for_a_lucky_gain`, in python/tests/test_agent_learning.py. The network's test is unchanged, and passed 5 of 5 runs side by side, in each of which both of the hospital's models scored as they do alone.

**An independent check** read the fix, and found nothing.

**Attack.** An independent check simulated 8 sites with 100 held-out cases for 100 rounds of a worse consensus, in which none took it, whereas 3 kept a worse model with the fix switched off. In 18 further runs of 40 rounds with a consensus about as good as the site's own model, some single-label or with four images a patient, 6 still kept a model whose true loss was higher, by at most 6%.
