# SITE-7. The built-in learner publishes the clinic's counts of cases

State: fixed.

**How it showed.** Another site read beside a clinic's name that it had exactly one case of a rare disease. No setting turned that off.

**Cause.** The learner always passed its counts to the client.

**Fix.** It sends "not declared" for every class of which it has a case. Others still see from which classes it abstains, and the guide now says so. Uploads that were spooled before the update keep their counts, unless a newer model replaces them first.

**Cost.** A site with one case of a class has the voice of its cap in that class, as any site has that keeps its counts private. Its quality weight still applies.

**Test.** `test_the_guides_clinic_does_not_publish_how_many_cases_it_has`, in python/tests/test_agent_privacy.py.

**An independent check** found nothing. The test fails with the fix taken out.

**Attack.** An independent check ran the learner with 2 and with 30 cases of a class, in a single-label exchange (deleting the record in between) and in a multi-label one with a validation set. The listed counts were the same each time, and the uploads and validation predictions that a proxy recorded in the second had only "not declared" and 0.
