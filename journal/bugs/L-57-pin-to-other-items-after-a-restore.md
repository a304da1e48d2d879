# L-57. Uploads for an undone pin became the labels of another

State: fixed.

**Found by** a reading of the code, and then shown by an independent check of restores.

**How it showed.** A restore undid the first pin. A site sent its uploads again, and the operator pinned other items.

**Cause.** The cluster accepted an upload that named a manifest while it had none.

**Fix.** The client sets such uploads aside until there is a pin to compare with. At level 2 the cluster does so too, which protects clients of 0.2. So they now wait for the operator.

**Test.** `test_uploads_wait_for_a_pin_that_a_restore_has_undone` and `TestAnUploadThatNamesAManifestWaitsForAPin`.
