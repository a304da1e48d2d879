# ADM-210. Sites whose fixed models were forbidden held a generation open

State: fixed.

**Found by** an independent check.

**How it showed.** It was read from the code, and a test bore it out. With eight of ten sites shut out, no generation ended, so their uploads never went stale.

**Cause.** A generation waited for every site with a recent receipt, also for one that could get no further receipt.

**Fix.** From level 4 it does not wait for a site whose newest model is fixed while those are forbidden.

**Cost.** None.

**Test.** `TestAGenerationDoesNotWaitForSitesWhoseFixedModelsAreForbidden`.
