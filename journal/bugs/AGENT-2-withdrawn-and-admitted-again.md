# AGENT-2. A model keeps what withdrawn hospitals taught, if they are admitted again

State: fixed at level 2.

**Found by** an independent check of the site agent.

**How it showed.** Three faulty hospitals were withdrawn and admitted again between two turns. The student held its AUROC of 0.47 beside labels of 0.98.

**Cause.** The agent went by how many hospitals were withdrawn at that moment.

**Fix.** At level 2 the exchange gives `exclusions`, which never fall. Below it, and across a restore, a changed mark ends the hold as soon as one skilled hospital teaches the class. Until then the class is held, and `status` says that it may be from withdrawn sites: one clinic's withdrawal looks just the same, and must not cost what the hospitals taught.

**Cost.** Below level 2, after any withdrawal, one hospital's labels replace what many taught.

**Test.** `test_what_withdrawn_hospitals_taught_goes_though_they_are_admitted_again`, `test_a_class_goes_if_most_of_its_teachers_may_have_been_struck_out` and `TestExclusionsAreCountedFromLevel2AndNeverFall`.
