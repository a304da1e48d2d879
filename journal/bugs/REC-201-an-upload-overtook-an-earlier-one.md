# REC-201. A later upload overtook an earlier one when the nodes changed

State: narrowed.

**How it showed.** An independent check sent rising revisions of one shard to a healthy node while another node rebooted. Up to 141 were refused as `superseded` by later frames of their own stream. The newest revision always counted.

**Cause.** A batch let the next one go as soon as it had proposed. A readmission changes the epoch and voids that record, and its second try came behind the batches that had been saved in the new epoch.

**Fix.** A batch keeps its place in its group's line until its record has counted (`node/line.go`). The next one may follow at once with a record of the same epoch, since a change that voids the first voids both. With a newer epoch it waits until the batch ahead has ended or proposed again.

**Tests.** `TestAChangeOfNodesLetsNoUploadOvertakeAnEarlierOne` and `TestABatchOfANewEpochWaitsForEveryRecordThatMayBeVoid`

**Cost.** At a change of the epoch, new batches wait for one more commit and one more save. Nothing waits longer within an epoch.

**What remains.** These were read in the code, and have no test. In each, an older revision can be refused as `superseded`, and the newest still counts.

- A proposal is lost with its leader, or its record is void for its age.
- A batch leaves the line before its second try, because it also has a retry or an upload that waits for its quota.
- With zones, a change gives the shard to another group of owners, which has another line.
