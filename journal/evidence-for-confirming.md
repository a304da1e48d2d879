# An act is confirmed only on evidence

[The log backup](log-backup.md) promised that a restore undoes no confirmed command. Independent checks broke that in five ways: FILE-203, REST-202, REST-203, REST-204 and AUD-13.
Each time, some part took the lack of a complaint for success. Each link now needs a positive answer from the next.

| link | its evidence |
| --- | --- |
| A command exits with 0. | A node has confirmed its act, or all acts so far. |
| A node confirms. | A follower has reported on this incarnation, or the cluster has no log backup. |
| A follower reports. | The path has the folder's mark, and every file that a replay needs has the bytes that were written. |
| A replay exits with 0. | It has reached the act in `confirmed.json`. |

The options below were weighed by the cases that they miss. Only the chosen ones were built, so there are no figures for the others.

## Knowing the folder

| option | verdict |
| --- | --- |
| Compare the device with that of the open lock | It misses a job that starts before the volume is mounted. |
| Refuse an empty folder while the cluster has a log backup | It refuses a second follower and a new backup machine, and accepts a mount point that has an old chain. |
| Remember the mount point | It misses bind mounts and containers, where the folder is always a mount point. |
| Keep the mark in the cluster | It needs a new level, and does nothing for `--keep`. |
| Keep a copy of the mark beside the credentials | Chosen. It cannot tell an emptied folder from a lost volume, so it waits and says which file to delete. |

## Knowing the files

Reading a full backup of many gigabytes before each confirmation would take minutes. The follower reads a file again only when its inode, size or time of change differs,
and no program can put the last back. A new chain at every such change would be simpler, but `chmod -R` and copies by hard links would then stop all commands for a full backup.
Rot below the file system stays unseen until the next start. The chain before is the guard against that.

## After a restore

A rule of the state could have kept the log backup in use. But the nodes, and not the rules, decide when to answer, so the existing flag `Interrupted` was enough.
The job's new token cannot wait for the job. It and the opening are exempt, and that loses nothing: every restore ends all users' tokens and closes the cluster.

## The replay's rows

Handling more signals leaves SIGKILL and power cuts. Rows in memory would not hold a large archive. Encrypting them with a passing key would still leave a folder that fills the disk.
Files without names need no cleaning at all.
