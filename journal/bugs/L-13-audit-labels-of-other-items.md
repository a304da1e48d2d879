# L-13. Audit labels of other items muted sound sites and ended the trimming

State: fixed at level 2.

**Found by** an independent check of the known issues.

**How it showed.** With labels one row off, both sound sites of one class were muted, a faulty clinic lowered another from 0.98 to 0.80, and the command said "The audit protects every class".

**Cause.** Protection followed from the number of labels alone, and the allowance for a shared loss needed three sites.

**Fix.** The leader [judges the labels](../judging-audit-labels.md) by the balances. At any level it mutes nobody in a class whose labels fit no site. At level 2 its verdict enters the state: such a class is not protected, and new labels protect nothing until they have been compared with the uploads that are there.

**Cost.** Each load brings the trimming back until the leader has gone round the shards once. Labels that come before any upload are trusted until uploads speak against them, and a shard keeps the rule of its last upload.

**Test.** `TestAuditLabelsOfOtherItemsMuteNobodyAndProtectNothing`, and the others in its file.

**What remains.** A wrong column among right ones mutes a lone site, which looks just like a liar. `TestSwappedAuditColumnsDoNotMuteALoneSite` is expected to fail.
