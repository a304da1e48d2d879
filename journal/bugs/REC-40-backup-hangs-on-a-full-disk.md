# REC-40. A backup hung on a node that could not save its state, and kept it from freeing space

State: fixed.

**Found by** an independent check of clients' records, with injected errors and on a really full ext4 disk.

**How it showed.** The backup got neither an answer nor a refusal. Even after its client had left, an erasure of 100 MB freed nothing on that node in 50 s.

**Cause.** A backup postpones the collection of payloads, and then saves the state. The save waited for room, and the room for the collection. The fix of [REC-33](REC-33-audit-log-hangs-on-a-full-disk.md) had covered only the audit log.

**Fix.** A backup whose save has not ended after 8 s is refused as `unavailable`, and the collection goes on. The check's scripts then had that refusal after 8.0 and 8.1 s, and the erasure freed the space.

**Cost.** A backup that meets a very large save, as after a huge expiry, is refused too, and the command asks again until its time is up. In an independent check, just after 600,000 uploads had expired on disks of 1 MB/s, it failed at the default timeout, and a second try worked.

**Test.** `TestANodeThatCannotSaveItsStateRefusesABackup`.
