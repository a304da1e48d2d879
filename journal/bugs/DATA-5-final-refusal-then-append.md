# DATA-5. A finally refused upload was accepted after an append

State: fixed.

**Found by** an independent check of the data path, and one of clients' requests (as REC-3).

**How it showed.** Frames got a final `unknown_shard` or `wrong_shape`, and receipts once the operator had appended a shard and a class.

**Cause.** These refusals stayed final when exchanges became changeable. So did `too_large` for a much wider frame.

**Fix.** The API sets such an upload or score aside, at any level. An upload to an unknown shard that is stale, or for another exchange, gets that final refusal instead. The Python clients of 0.1 and 0.2 set aside only three reasons, and would have retried any other for ever, ahead of their newer uploads. They are given `leap`, which is one of the three.

**Cost.** The API looks at the `User-Agent` for this one purpose.

**Test.** `TestWhatAnAppendCanMakeFitIsSetAsideAndNotFinallyRefused`.
