# TEST-8. In the load generator, a site waited behind the readers of its shard

State: probably fixed.

**How it showed.** Found while tracing torture seed 550100018. One run had a gap of 5.2 s, five seconds after its last fault, although no batch on any node took 0.4 s. A lookup showed that the waiting upload had long had its receipt.

**Cause.** The six waiting sites that we looked at had each just had a receipt for the busiest shard. A site takes no further answer until it has recorded the last, and the recorder had one lock for a shard's uploads and for all of its reads.
Hundreds of readers that had piled up in the faults were queueing for it, in a process whose cores were full. That is inferred from the record and from reading, and no stack was taken during the wait.

**Fix.** A shard's uploads are recorded under a lock of their own. The same calls are recorded with the same clock, and no rule or limit has changed. Nobody else has checked this change.

**Test.** `TestAnUploadIsRecordedWhileAReaderHasItsShard`.

**Tried on the real system.** An independent tester agreed that the test was wrong and is as strict as before. The old lock gave 364 waits of over 20 ms, and the new one none. The gap of 5.2 s was not reproduced.
