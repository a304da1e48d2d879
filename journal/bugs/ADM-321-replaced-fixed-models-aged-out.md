# ADM-321. One site aged out sites that had replaced their fixed models

State: fixed.

**Found by** an independent check.

**How it showed.** Under a ban of fixed models, eight clinics with allowed uploads went offline, and one hospital ended generations until those had expired.

**Cause.** A generation does not wait for a site whose newest model is fixed. Only the numbering of a model cleared that mark, and a client need not ask for one.

**Fix.** From level 4, an accepted upload of the site's highest revision clears the mark if it is not fixed, with or without a ban. A lost upload that is sent again does not.

**Cost.** None. A mark that was left over from level 3 lasts until the site's next such upload.

**Test.** `TestOneSiteCannotAgeOutThoseWhoseFixedModelsHaveBeenReplaced`.
