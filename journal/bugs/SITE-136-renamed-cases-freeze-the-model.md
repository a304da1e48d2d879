# SITE-136. Cases under new names kept a worse triage model, and `status` called it better

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** A clinic saved its cases again under other names. Its model stayed at a true AUROC of 0.76, where it would have reached 0.91, and `status` reported 0.97 or more.

**Cause.** New names divide the cases afresh, and the kept head's cases are known only by name, as in [SITE-3](SITE-3-files-of-one-name.md). So it was tested on cases that it had been fitted to.

**Fix.** If over a tenth of its names have gone, and as many new ones have come, the kept head is not tested again. Its recorded loss then stands, as after any other change of the split.
To know a case by its content would miss a conversion, which is the usual reason for new names.

**Cost.** That also holds for a site that really replaces so many of its cases. Up to a tenth can be renamed unnoticed.

**Test.** `test_a_kept_head_is_not_tested_on_its_own_cases_under_new_names`.
