# AGENT-37. Setting `leads` stops the learner

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** A clinic added records with more leads, and set `leads` as it was told. Every turn then failed, and advised freeing memory.

**Cause.** The old triage model could not take the new records, which was taken for a passing failure.

**Fix.** A model that cannot take the items, and whose preprocessing is no longer that of the settings, gives way to the new one. It stays among the earlier models.

**Cost.** Its holds go with it.

**Test.** `test_the_learner_goes_on_once_leads_is_set_as_it_asks`.
