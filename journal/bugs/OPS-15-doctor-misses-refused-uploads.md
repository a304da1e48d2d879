# OPS-15. `doctor` found nothing wrong at a site that could not upload

State: fixed.

**How it showed.** In an independent check of the operator's tools, every line was "ok" for a withdrawn site, and while all disks were full.

**Cause.** It asked only whether the node was ready and took the token.

**Fix.** It also reads the site's status, which now says whether the answering node's disk is full.

**Test.** Two cases of `TestTheStepThatFailsIsNamed`.
