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

A second check found that a higher history number proves nothing: a history can branch off before the backup. So the state notes the length of the audit log
at which each history was left, and a list is taken only if it has all the backup's acts. It names its cluster by the authority, which level 0 has too.
The check also brought tokens back from old credentials files. So a restore enrols the list's newcomers itself and takes the list's users, and the state remembers users' replaced tokens.

At first a restore erased for every later withdrawal, because an erasure that found nothing left no trace. That destroyed uploads that nobody had asked to erase. Now every erasure is dated.
A withdrawal without an erasure that has since been undone leaves no trace, and is not repeated.

`backup --encrypt-to` and `--keep` are off by default, because a lost key loses every backup, and because no command should delete files unasked. The timer's unit uses both.
