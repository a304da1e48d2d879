# Revocations after a backup

In an independent check, a restore revived a revoked clinic and a withdrawn hospital. The only record of those acts was the audit log, which was lost with the disks.
The options were weighed by reasoning; none was measured.

| option | verdict |
| --- | --- |
| Replay the audit log. | Its wording may change with a release, and it lacks the hashes of rotated tokens. |
| Follow the acts as a stream. | A follower that was down for a while has a gap, and it is one more daemon. |
| Save every member's present access in one small file. | Chosen. The last file is always enough, and can be corrected by hand. |

Every founder must come to the same state, so `restore` puts the list's digest into their files, and `create` refuses any other list.

The first plan was to apply the list in `create`. But a withdrawal makes versions, and a restored history is provisional until the cluster first has a leader:
two restores from the same files would share those numbers. So `create` only notes the differences, and the command that begins the real history applies them.
No node answers a request before that command.

An erasure that finds nothing left to erase leaves no trace in the state. So a restore erases for every later withdrawal.
A withdrawal without an erasure that has since been undone leaves no trace either, and is not repeated.
