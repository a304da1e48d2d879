# SITE-30. `check` calls a withdrawn site ready

State: fixed.

**How it showed.** It printed "All is ready" for a site whose every upload would be refused.

**Cause.** It never asked for the site's standing.

**Fix.** It asks, and reports a withdrawal as a problem.

**Test.** `test_check_does_not_call_a_withdrawn_site_ready`, in python/tests/test_agent_status.py.

**An independent check** read the fix, and found nothing.

**Attack.** An independent check withdrew the site from the second of two exchanges, and `check` failed until it was admitted again. With the link down `check` cannot ask, and exited with 0 for the withdrawn site.
