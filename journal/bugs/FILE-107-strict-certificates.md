# FILE-107. Python 3.13 refused archives under a named authority

State: fixed.

**Found by** an independent check of ordinary files and surroundings.

**How it showed.** The advice was to set a variable that was set.

**Cause.** That release turns on `VERIFY_X509_STRICT`, which many proxies' certificates fail.

**Fix.** Downloads clear it, as the link to the cluster never had it. Every file is checked against the manifest anyway.

**Test.** `test_archives_are_not_held_to_the_stricter_rules_of_python_3_13`.
