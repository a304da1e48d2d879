# LIB-205, LIB-207, LIB-211. A site on a slow link waits longer than promised

State: open. None of them loses anything, and no fix has been tried yet.

**Found by** an independent check, on links of 256 kbit/s and 600 ms.

| id | how it showed | cause |
| --- | --- | --- |
| LIB-205 | After twelve offline runs, a backlog took three times its link time. | Only the run that made an upload knows that it never left, so each replaced one is looked up. |
| LIB-207 | A site with a backlog waited 8 to 12 s for a paused node. | A request's wait behind the other lanes is allowed for as the node's silence, and the change of node then takes three more round trips. |
| LIB-211 | `dataset` waited up to a minute for a link that had fallen silent. | The whole time of a long answer is noted as a silence. |

**Tests.** The three of `test_open_waits.py` are expected to fail. Each shows its cause, and not the wait itself, so that a busy machine cannot change its verdict.
