# AGENT-75. A model that was put back while the site was refused became fresh

State: fixed.

**Found by** an independent check of the fixes for sites.

**How it showed.** A revoked site went back to a model of over 100 trainings before, and took a turn. With its new token it uploaded that model as one generation old.

**Cause.** The fix of AGENT-69 dated the model before the rollback had given it its own date.

**Fix.** A refused turn follows the rollback first, as any other does.

**Test.** `test_a_model_that_is_put_back_while_the_site_is_refused_keeps_its_date`.
