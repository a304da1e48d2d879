# SITE-32. The package allows a pydicom that downloads files when it is imported

State: fixed.

**How it showed.** With every dependency at its lowest allowed version, pydicom 3.0.0 tried to fetch sample files from the internet.

**Cause.** The requirement was `pydicom>=3`.

**Fix.** It is `pydicom>=3.0.1`.

**Test.** `test_no_pydicom_is_allowed_that_downloads_files_when_it_is_imported`, in python/tests/test_agent_items.py, which reads the requirement.

**An independent check** read the fix, and found nothing.

**Attack.** An independent check installed pydicom 3.0.1, the lowest that is allowed, and under strace imported it and read an image with the agent's code. It opened no connection.
