# Users

An independent check found that the auditor, the clinical lead and the backup job all needed the one token that can erase a hospital,
and that the audit log called them all "admin". The options below were weighed by reasoning; none was measured.

| question | chosen | not chosen, and why |
| --- | --- | --- |
| Where are users kept? | In `Meta`, at most 200, with a checksum of their own. | Rows of their own need a new kind in the store, the snapshots and the hashes. Under `Meta`'s checksum, every upload and read would pay for them. |
| Which clock ends a token? | The earlier of the ledger's and the answering node's. | The ledger's alone stops in an outage, so 90 days would be more. A wall clock alone can be set back. |
| May a wall clock change the state? | No. It only makes its own node refuse. | A leader whose clock was a year ahead would end every token for good. |
| What does a restore do to users? | It ends all their tokens. They are few. | Keeping them would revive an administrator who was dismissed after the backup. |
| What does an override do? | It keeps them, as it keeps the sites'. | Ending them would lock out the user who is making it. |
| What is the way back from a lost token? | The authority signs the new token's hash and a point in the commands. | A node's file is on every host. A signature with no point could be sent again after a later rotation. |
| What may a viewer read? | No labels and no lists. | Consecutive versions give away one site's predictions. |

`admin rotate` and `node add` used to copy the caller's token into the nodes' files. For a user that would have outlived its revocation,
on a node with an empty disk and in an override. They now write only the built-in administrator's.
