# RULE-8. The dashboard showed a site as well while its uploads were refused as `fixed_model`

State: fixed.

**How it showed.** After `exchange set --forbid-fixed-models`, the page said that no site had a warning.

**Cause.** The page's list of the refusals that do not pass by themselves lacked `fixed_model` and `too_large`.

**Fix.** Both are in the list now.

**Test.** `test_a_site_whose_fixed_model_is_forbidden_is_listed_as_being_refused`.

**An independent check** saw the page give the reason, and drop it once the site had sent a model that is not fixed.
