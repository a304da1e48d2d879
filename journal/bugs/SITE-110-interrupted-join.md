# SITE-110. An interrupted `join` cannot be repeated once the site has joined another exchange

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** The repeat was refused as a code that somebody else may have used.

**Cause.** The pending token was named after a file that the other exchange then took.

**Fix.** It is found by the code's hash, unless `--credentials` names the file.

**Test.** `test_an_interrupted_join_can_be_repeated_after_another_has_taken_its_name`.
