# REST-17. The generation fell for a site with a true proof

State: fixed at level 2.

**Found by.** An independent check of the fixes to restores.

**How it showed.** The period had been shortened after the backup, and the restore had no list. A site with a proof was told an earlier generation, and its stale upload got a receipt.

**Cause.** The fix of [ADM-4](ADM-4-forged-proof.md) cut the proof down to what the backup's period allowed.

**Fix.** A proof that a shorter period would explain counts as a claim. Its caller gets `unavailable` until enough sites have backed it, or the operator has repeated the period.

**Cost and limits.** A forger with the tokens of three sites can reach ten generations for each lost second.

**Test.** `TestAProofGoesNoFurtherThanTheLostTimeAllows`.
