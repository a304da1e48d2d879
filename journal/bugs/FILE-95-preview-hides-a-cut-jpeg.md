# FILE-95. Two kinds of cut JPEG passed

State: fixed.

**Found by** an independent check of the fixes for sites.

**How it showed.** One had a preview after its end marker. The other was a lossless stream of 16 bits in a DICOM file of 12.

**Cause.** The fix of FILE-90 went by the file's last scan, and by the grey of the declared depth.

**Fix.** It goes by the first image, and tries every stream of another depth.

**Test.** `test_a_preview_does_not_hide_that_a_jpeg_is_cut` and `test_a_cut_lossless_jpeg_is_refused`.
