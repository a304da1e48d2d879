# OPS-63. The changelog's remedy for a forged generation cost receipts and cured nothing

State: fixed.

**Found by.** An independent check of the changelog.

**How it showed.** A cluster of release 0.2 was moved to generation 100,000 ([ADM-4](ADM-4-forged-proof.md)), and restored from an earlier backup 12 hours later. It was back at 100,000 once three sites had called.

**Cause.** The sites hold true proofs of that generation. Three of them are believed up to ten generations for each lost second, since the period may have been shortened.

**Fix.** The changelog advises a restore only beyond that bound. Below it the number does no harm once the sites have sent new models. A new key at each restore would void the proofs, but every ordinary restore needs them.

**Test.** None, since only the advice has changed.
