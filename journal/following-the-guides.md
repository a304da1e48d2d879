# Following the guides

**The problem.** The guides were written with the code at hand. An independent check, which had read neither the source nor the design, followed them from the README on, at commit e1fc4b995.

## What was followed

Everything ran on real processes on one machine, over loopback, with the made-up films of the pilot.

| guide | what was typed |
| --- | --- |
| README | "Try it" |
| Installing | `init`, `create`, `serve`, `status` and `doctor` for three nodes |
| The pilot, and the clinic | Steps 2 and 4 to 9 of the pilot. The clinic's installation from the wheel, its first turn, `predict`, `card`, and a model that waits for approval |
| Running a network | Sites, users, quotas, changes to an exchange, a new validation set, appended shards, `admin recover`, `renew`, the three changes of nodes, and zones |
| Quality | The report, a mute, and an audit that was drawn, loaded with `--unchecked` and cleared |
| Backups | The log backup, a restore after the loss of all disks, an override, a rehearsal, single backups and an export |
| Troubleshooting | A lost disk, a lost marker beside a dead node, `node vouch` and `node salvage` |
| Python | The samples for a site and a reader, with NumPy |

These were only read: whatever needs root, systemd or Docker; `make release` and the bundle; your own certificate; a marker on a second device; Prometheus; the dashboard in a browser; gpg; PyTorch; full, slow or damaged disks; and replicas that differ.

## What it found

No receipt was lost, and no answer was wrong. After the restore, the four agents uploaded their shards again, `exchange lost` listed nothing, and the labels verified.

| fault | change |
| --- | --- |
| The rehearsal said to take steps 2 to 7 of the restore. Step 6 would have replaced the real backup job's credentials. | It ends at step 5. |
| The Python guide's `soft.isnan()` raised, since `labels()` gives a NumPy array. | The guide has the mask for an array and for a tensor. |
| `user add --expires 90d` was refused, though `site invite --expires 14d` works. | Both take days. |
| `site revoke` said of a withdrawn site that its uploads still count. | The message names that condition. |
| The guide to installing had no way without root, and did not say how `logitx` gets onto the operator's machine. | It has both. |
| Troubleshooting lacked "Closed", the lines on backups and exchanges, and the columns of `status`. | It has them. |
| The list of what fails `status --check` lacked a closed cluster, an overdue generation and the log backup. | It has them. |
| Some commands were named without the arguments that they need, and the changes of nodes had no steps. | The guides give whole commands. |
| Nothing said how to get the certificate out of a credentials file for a browser. | One command does. |
| The glossary lacked over fifty terms, such as voter, learner and logit. A word that the program prints, such as `horizon`, could not be looked up. | It has them, and a second table for the printed words. |
| The OpenAPI file's prose named levels and old releases. | It points to the page on upgrading. Only the properties that carry a level or a release still speak of them. |
