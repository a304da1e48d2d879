# SITE-28. A class that `positives` leaves out is silently not uploaded

State: fixed.

**How it showed.** With `positives = { c0 = 40 }`, `check` said that the model answered for c2 as well, but it abstained there.

**Cause.** A missing name counted as 0, which abstains.

**Fix.** The agent refuses `positives` unless it has every one of `classes`, and `check` does not announce a class whose count is 0.

**Cost.** Settings that left a class out on purpose must give it a 0.

**Test.** `test_a_class_that_check_announces_is_heard_though_positives_leaves_it_out`, in python/tests/test_agent_status.py.

**An independent check** read the fix, and found nothing.

**Attack.** An independent check tried `positives` that were empty, misspelt, for another class, NaN, text, a fraction, `false` and all 0. Each was either refused in words, or uploaded with exactly the classes that `check` had announced.
