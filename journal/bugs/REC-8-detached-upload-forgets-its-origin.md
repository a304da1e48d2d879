# REC-8. With zones, an upload that was refused as `wrong_exchange` or `fixed_model` counted afterwards

State: fixed.

**Found by** an independent check of clients' requests.

**How it showed.** Two owners' disks stalled, and the operator pinned another manifest meanwhile. The retry was finally refused, and the first copy was listed once the disks came back.

**Cause.** The node went on with a copy of the upload that lacked what it was made for.

**Fix.** The copy has that too.

**Test.** `TestADetachedUploadStillSaysWhatItWasMadeFor`.
