# LOG-1. An intact log was taken for torn

State: fixed.

**How it showed.** In an independent check of the ledger, a node with `trust_disk` rebooted cleanly beside a dead one, and the cluster waited for `node vouch --torn`.

**Cause.** A start takes 64 zeros after the last record for a broken one. A reused file still has its old commands there, and an upload that abstains from many classes is a run of zeros. So was any rest of 1 to 8 old bytes.

**Fix.** In a reused file, each write ends with 16 bytes that are not zeros, and the next write covers them. The rule for a start is as strict as it was, and earlier releases read such a log rightly too.

**Cost.** 16 bytes for each sync. A log that an earlier release has written can still raise the false alarm, at the first start only.

**Test.** `TestWhatAReusedFileHadBeforeIsNoBrokenRecord` writes commands of zeros, and starts again after each of 1,000 writes.
