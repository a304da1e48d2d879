# SITE-80. `status` gives no warning at exactly half of the bound

State: fixed.

**How it showed.** An independent check had a bound of 8 and a model that was 4 generations old. The guide promises a warning from half of the bound, and there was none.

**Cause.** The agent warned only past half.

**Fix.** It warns from half.

**Test.** `test_it_warns_from_half_of_the_bound`, in python/tests/test_agent_age.py.

**Attack.** An independent check saw the test fail without the fix, and read the edge cases against the guide. It found nothing.
