# L-14. Honest shifted models with no score yet are muted

State: what remains is a limit.

**Found by** a reading of the known issues.

**How it showed.** Of two hospitals with the same shifted model, the audit muted the one that had no score. And seven blind hospitals that uploaded before a specialist was scored outvoted it.

**Cause.** A receipt keeps its calibration and its weights. Only a score undoes a shift. And a blind model's loss was drawn towards that of its other classes, so it counted as skilled until a better one was known.

**Fix.** The audit forgives a site's unscored uploads one common shift. An honest model that was shifted by 3 logits had been muted in 640 simulated runs of 640, and now is in none.
Lifting the mute at the first score would not bring the muted uploads back. A shift for each upload would let a liar rank whole shards. The loss that all sites share is now measured after the shift, or five shifted sites would cover for a liar.

From level 2, a blind model that gains under 2 nats on 80 cases or more has a guess's loss, and so no weight, whoever comes later. Muting its receipts afterwards would have made versions that no request explains.

**Cost.** Where nobody is scored, a shifted model now counts, and shifts the labels. [It must show skill for that](CORE-30-a-shift-excused-a-liar.md).

**What stays open.** With under 80 validation cases, a blind model [cannot be told from a weak one](CORE-33-weak-models-sat-out.md) until a better one is scored, and keeps its weight until it uploads again.
`TestBlindHospitalsThatUploadFirstDoNotFlattenASpecialistInAClassWithFewCases` is expected to fail. We tried taking the weight from a model that looks blind and agrees with no other, on about 40 cases.
Of 400 blind models, 392 then sat out in place of 50. But so did 167 of 400 weak, sound ones in place of none, since their errors hide their agreement. That is CORE-33 again, so it was not kept.
What is left is to lower the weights of live receipts in a new version, which needs a new level.

**Test.** `TestAnHonestShiftedModelIsNotMutedBeforeItsFirstScore`, `TestTheLackOfAScoreExcusesNoLie` and `TestBlindHospitalsThatUploadFirstDoNotFlattenASpecialist`.

## In release 0.4

The remainder is [a stated limit](../../docs/reference/consensus.md#limits). `TestBlindHospitalsThatUploadFirstCostASpecialistLittleInAClassWithFewCases` holds it to its bound.
