# AGENT-16. Each failed round leaves a file of labels

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** Ten failed turns left ten files.

**Cause.** Labels were saved first, and tidied only after a success.

**Fix.** They are saved after the trial, and every round tidies.

**Test.** `test_failed_rounds_leave_no_labels`.
