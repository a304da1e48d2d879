# The last checks of release 0.3

These ran on commit 8c9de198, whose programs are the release's. They shared one machine with 32 cores.

| check | result |
| --- | --- |
| An independent record on 1, 3 and 5 nodes and in zones, under faults and through upgrades | 12 runs with 67,289 receipts and 24,741 reads broke no rule, and 13,986 sets of labels were recomputed exactly. Three runs were repeated after the checker's own fault was mended. No single fault stopped receipts for 3 s. Overlapping ones did so for up to 23 s, on overloaded cores. |
| Seven Python sites and three agents, some of 0.2, with an append, an audit, an upgrade, kills and a restore with a list | In two runs all 8,996 uploads were answered, and 1,735 reads were recomputed exactly. The generation came back, and stale stayed stale. |
| The 135 scripts that first showed the bugs of 16fe8aef | 133 pass. ADM-12 and REC-5 still show. |
| Torture: 90 seeds from 910400000, 80 from 20910400000, and 30 with zones from 11910400000 | All 200 passed, with the limit of 3 s. |
| `make planted-bugs` | All 75 were caught. |
| `make test`, `make demo` and the README's "Try it", from a fresh clone | They passed. |

**What they leave out.** The last record had no restore without a list, no override, no restore on five nodes or zones, and no agent that learns. The record before it, at e5761b12, was held against [each promise](promise-list.md):
76 held, 63 held as far as they were tried, 7 were broken, and 300 were not checked. Six of the seven were REC-40 and REC-41, since fixed, and the other is the old bound of a minute for a repair. Many of the rest are about sites and restores, which other checks covered in part.

**Expect more bugs.** The three checks of e5761b12 found 19, and the checks of the fixes then found 10 regressions in those. The last check found none, but it ran for a quarter of an hour.

**Leads that were not followed.**

- After one restore, 200 lost uploads that their site had already replaced were answered `not_received`, with needless advice to submit them again.
- A withdrawal that is set in a list by hand might reach an exchange that was made anew in the survivor's unapplied log.
- R writes the patient 100000 as `1e+05`, which the fix of SITE-133 would refuse in a small table.
- Without `onnxruntime`, half-copied models may be dated again (AGENT-79).
