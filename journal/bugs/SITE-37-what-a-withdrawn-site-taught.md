# SITE-37. What a withdrawn site taught can stay in a clinic's triage model

State: partly fixed.

**How it showed.** A hospital alone taught a class, with a high logit for every item, and was withdrawn. A clinic with no case of that class still gave every patient a probability of 0.95. Before the fix of SITE-4 that lasted until a new head was kept. After it, the class was copied into every later head.

**Cause.** The agent keeps a class whose teachers are away, and the coordinator does not tell a site that another was withdrawn.

**Fix.** For each class that it learns from the consensus alone, the agent reads one shard's list, and notes who teaches it and with how old a model. If the class goes, and a teacher has left that list too early to have expired, the triage model is replaced by one without the class. **What stays open:** if the clinic's next round comes only after the upload would have expired, the newest list looks the same either way. A site may not ask the fate of another's receipt, and old lists are kept only for a while, so a whole fix needs the coordinator to tell sites of withdrawals. Until then `status` names the class and says that deleting the file drops it, and the operator's guide says when to ask for that. The class is also learnt afresh as soon as any site teaches it.

**Cost.** A round reads one version or a few, if the site lacks a class. A teacher's upload that the cluster has lost looks like a withdrawal, so the class is then gone until that is sent again.

**Test.** `test_what_a_withdrawn_site_taught_leaves_the_triage_model` and `test_what_a_withdrawn_site_taught_does_not_stay_without_a_word` pass. `test_what_a_withdrawn_site_taught_leaves_though_the_clinic_was_away` is expected to fail. All are in python/tests/test_agent_triage.py.

**An independent check** showed the bug, and saw its test of the fix pass.
