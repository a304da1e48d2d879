# SITE-23. The features of patients' images can be read by every local user

State: fixed.

**How it showed.** When `check` downloaded first, the agent's folder got the mode 0755.

**Cause.** The downloader made that folder in passing, with the default mode.

**Fix.** It is made for its owner alone, and an agent that starts closes one that was left open.

**Test.** `test_the_agents_files_are_for_their_owner_alone`, in python/tests/test_agent_privacy.py.

**An independent check** followed the guide, and found both folders closed to others.
