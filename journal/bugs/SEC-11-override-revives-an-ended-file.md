# SEC-11. An override revived the file of a machine that had been replaced

State: fixed.

**How it showed.** An independent check of SEC-5's fix overrode at a node whose disk was from before `node replace`, and whose file was from after it. The replaced machine's file then read the whole state again.

**Cause.** A retirement in a node's file counts only until the node's membership has passed its number, and an override passes every number.

**Fix.** An override copies the retirements of the survivor's file into the new membership. It goes by the file as it was at the node's start, so restart the node first if the file has been copied out since then, or else repeat the removal afterwards.
A later reading found that the survivor's own name was always left out, which revived its earlier file if it had been removed and added again. It is now left out only if the survivor's present certificate has ended.

**Test.** `TestAnOverrideDoesNotReviveAnEndedFile`, `TestAnOverrideDoesNotReviveTheSurvivorsOwnEndedFile` and `TestAnOverrideDoesNotReviveAReplacedMachinesFile`.

**An independent check** read the fix, and saw both tests fail without it.
