# AGENT-331 to AGENT-333. The doubts about arrays misjudged padded ones

State: fixed, but for sites that have only stand-ins.

**Found by** an independent check of the fixes of AGENT-321 and AGENT-326.

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| AGENT-331 | A site with only features had no flags on any padded array. | A stand-in is a ramp, with no padding and no idle channel. | Stand-ins for arrays raise neither doubt. |
| AGENT-332 | Whole arrays lost their flags where a few recordings were short. | The usual padding came from twelve cases. | It comes from up to a thousand. |
| AGENT-333 | A flat lead passed in a padded array. | The padding counted as a second value. | Arrays get the records' test, which leaves zeros out. |

**Still open.** AGENT-332 is narrowed: in its scene 3 of 200 whole arrays still have a note in place of flags, where 13 had. Beside stand-ins, an unfinished array passes as it did in 0.4. The outline that the operator publishes would have to state the padding and the idle channels. `test_an_unfinished_array_is_in_doubt_beside_a_stand_in` is expected to fail.

**Tests.** Three in `test_agent_doubts.py`, which failed before.
