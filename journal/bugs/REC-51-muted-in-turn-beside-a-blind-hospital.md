# REC-51. Beside a blind hospital, a wrong column muted the sound ones in turn

State: fixed.

**Found by** an independent check of the fix of [L-61](L-61-blind-hospitals-discredit-right-labels.md), which caused it. No release has had it.

**How it showed.** The class had 4 validation cases. A blind hospital uploaded first, and five sound ones 3 s apart. In 5 runs of 16 all five were muted, and no doubt was shown.

**Cause.** After a blind site's failure, one further failure carried no verdict. Each mute took that failure away, so there were never two: [CORE-13](CORE-13-muted-in-turn.md) again.

**Fix.** A failure counts again once a site has failed that does not look blind. All 16 runs now end with the verdict, and with no mute.

**Cost.** The first sound hospital can still be muted until the second fails. Its uploads then abstain from the class until it uploads again.

**Test.** `TestOneBlindHospitalDoesNotHaveTheSoundOnesMutedInTurnByAWrongColumn`.
