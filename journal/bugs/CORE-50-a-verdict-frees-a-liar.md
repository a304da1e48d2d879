# CORE-50. A crude liar's own mute changed the verdict on the labels, which freed it

State: fixed.

**Found by** a reading of the fix of [L-61](L-61-blind-hospitals-discredit-right-labels.md). No release has had it.

**How it showed.** One hospital spoke against a wrong audit column, and another lied crudely there. On real nodes the liar was free again 2 s after each of three passes, and each pass counted until the leader had read it.

**Cause.** Every verdict ends all of the audit's mutes in the classes that it is against. The mute took the liar's balance away, so the verdict rested on one site's word again, and was recorded anew.

**Fix.** That rule is part of level 2, so the leader names the liar again in the report that has the verdict. It knows a liar by its own last finding, or by a mute that began under such a verdict.

**Cost.** That counts as a further failure, so the mute is about four times as long. A first verdict under a new leader, or on changed labels, still frees a liar until its next upload has been read. So does a report that has no room for all liars: with 2,000 shards it holds 16 mutes.

**Test.** `TestAChangeOfTheVerdictFreesNoCrudeLiar`.
