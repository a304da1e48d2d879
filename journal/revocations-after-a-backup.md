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
Up to level 1, a withdrawal without an erasure that had since been undone left no trace, and was not repeated.

`backup --encrypt-to` and `--keep` are off by default, because a lost key loses every backup, and because no command should delete files unasked. The timer's unit uses both.

## Level 2: records in place of flags

Independent checks of release 0.2 found nine faults with one cause. The list said what held at present, and a restore turned the differences into operations.
So whatever had ended and been undone was lost, as was each setting that nobody had thought of. In one case a label went from 0.018 to 0.509 (REST-1).

| option | verdict |
| --- | --- |
| Add a field for each fault. | That is how the list had grown. Nothing would show the next field that is missing. |
| Replay the operations in order. | The lost uploads return only after any replay, so an erasure would miss them. The list would also hold secret labels, and grow without end. |
| Carry whole records, and take the higher of each number that only rises. | Chosen. A new field of an exchange is carried by default, and a test fails for any saved field that is neither carried nor named as left out. |

**Which uploads had ended.** The first design kept one number for a site: its highest revision at its last withdrawal. But a model that is withdrawn in mid-pass goes on to its other shards
once the site is admitted again, and those would be refused for good. So `UploadSet` has the highest revision for each shard, in about two bytes a shard.
A bound on its size was considered and dropped, since a coarser set would refuse uploads even in a cluster that was never restored. A mute's set is worked out as the list is written, so it adds no rule to ordinary use.

**Newer exchanges are created again,** with their identity, so that their sites' files and spools fit. To keep their members pending until the operator repeats `exchange create` would have given them another identity.
The key of the proofs stays out of the list, which is not encrypted. Such an exchange takes claims instead.

**The list has no labels, and only the scores on replaced sets.** It names the validation set, whose scores then wait. Eight scores a site would have made the list many times larger, and would still miss older live models.

**An override** has the list in its own command, so no request comes between the two. That command needs level 2. To refuse a list below that level would leave a cluster with no majority,
which cannot finalize, with no way to keep its revocations. So the override raises the level, as a restore does, and its dry run says so.

Neither command demands a list, because the programs of earlier guides must still run.

**What the tests found.** `TestRestoresWithAListAndTheSitesUploadsGiveBackTheLostCluster` found two faults of the new code at once: a reader was changed between its checksum's test and its saving,
and a tombstone that was created from a list was summed with its shards.

**What is not carried.** An upload that is sent again gets its site's last cap, kind and region, and the quality weights of that moment.
