# L-3. Full disks recover only over hours, and waiting work goes stale

State: a limit. No fix is possible within the promises.

**Found by** a reading of the known issues.

**How it showed.** Many sites together can fill the disks in spite of their quotas. Uploads are then refused until [expiry makes room](../recovering-from-full-disks.md), and some are stale by then.

**Why no fix is possible.** An upload with a receipt must be kept until it is replaced or expires, a generation may not run faster than its period, and a stale upload must be refused. So a disk that is full of live uploads can give nothing back sooner.
Quotas that add up to the disk would refuse the same uploads earlier, and could not stop another program from filling it. No upload with a receipt is lost, and each refusal says why.

**Test.** `TestDisksFullOfLiveUploadsMakeRoomByThemselves` shows the recovery.
