# REST-35. Two builds of the unreleased level 2 do not mix

State: not a bug of any release.

**How it showed.** An independent check updated one node of a cluster that ran e324dc18. The other two stopped at a command's new field. In another run, a log with a restore of [OPS-30's](OPS-30-second-restore-withdraws-good-uploads.md) kind replayed to another state, and a node diverged (REST-38).

**Cause.** Level 2 has grown since that commit, and nodes compare only their levels.

**Fix.** None, since that commit is no release. Its disks, backups and lists open if all nodes are first stopped cleanly, and the changelog says so. Level 2 needs fixtures of its own before it is tagged.

**Test.** None.
