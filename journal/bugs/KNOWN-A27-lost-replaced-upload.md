# KNOWN-A27. What needs a lost, replaced upload is refused as retryable until the window ends

State: fixed.

**How it showed.** Every copy of a replaced upload was lost, and the loss was declared. The earlier version's labels, its export and the receipt's content were still refused as `unavailable`, so clients kept trying.

**Cause.** The receipt's row was in the archive, where it cannot be marked as lost.

**Fix.** A declaration takes the payload out of its window. So when such a read finds a payload missing, the node looks in the windows of the receipts that it needs, and only in those. If one is not there, it says `too_old`.

**Test.** `TestWhatNeedsAReplacedUploadThatIsLostIsRefusedForGood` and `TestWhatNeedsAReplacedUploadThatMayTurnUpIsRefusedForNow`.

**An independent attack** read the fix for a wrong `too_old`, and found none.
