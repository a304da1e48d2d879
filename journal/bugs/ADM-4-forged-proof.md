# ADM-4. A forged proof made all work stale, and the generation wrapped

State: fixed.

**Found by.** An independent check of access.

**How it showed.** With the key from a backup and a reader's token, one request took a restored exchange to generation 2^32-1. A period later it was 0.

**Cause.** A proof had no bound, and neither had a tick. The key also followed from the administrator's token of that time and a few numbers that could be guessed.

**Fix.** A node cuts a proof down to what the lost time allows before it proposes it. At level 2 the rules check that too, log each return, and never wrap, and a new exchange's key takes in a random number. An override dates its node's state by the last act, since it had counted no time as lost.

**Cost and limits.** A true proof is cut down too, if the clock was far behind at the restore. Its site's uploads are then set aside until the generation arrives. [REST-17](REST-17-true-proof-cut-down.md) has the case of a shorter period. A forger can still use up the lost time, once.

**Test.** `TestAProofGoesNoFurtherThanTheLostTimeAllows`, `TestTheGenerationNeverWraps` and `TestAnExchangesKeyDoesNotFollowFromTheAdministratorsToken`.

A reading of the design had suspected the same, as L-43.
