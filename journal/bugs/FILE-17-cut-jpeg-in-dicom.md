# FILE-17. A lossless JPEG that stops halfway is read, with a made-up lower half

State: fixed.

**Found by** an independent check of files.

**How it showed.** Effusions were published as 0.50.

**Cause.** The decoder does not raise at an early end.

**Fix.** The end marker must follow the last scan.

**Test.** `test_a_lossless_jpeg_that_stops_halfway_is_refused`.
