# L-5. Data goes with a majority of the disks

State: a limit. No fix is possible.

**Found by** a reading of the known issues.

**Why no fix is possible.** A majority must give receipts while the rest are away, so an upload may be on that majority's disks alone. If all of those are lost, no byte of it is left in the cluster.
The promises cover the loss of a minority. Beyond that, the cluster [says what is lost](../lost-uploads.md).

**Test.** `TestAnUploadThatNoNodeHasIsDeclaredLostAndItsShardGoesOn` passes when it sees the loss.
