# DATA-3. Exported uploads lost their receipts' digests after an append

State: fixed.

**Found by** an independent check of the data path.

**How it showed.** After `--add-class`, no earlier row of `uploads.npy` had the SHA-256 on its receipt.

**Cause.** The export widened each upload to the exchange's classes.

**Fix.** It saves each as it was sent, with zeros behind it, and its length in `upload_lengths.npy`.

**Cost.** Such an export has format 5, which earlier releases refuse. Other exports keep their format.

**Test.** `TestAnExportedUploadKeepsItsDigestAfterAClassIsAppended`.
