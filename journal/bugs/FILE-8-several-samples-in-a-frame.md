# FILE-8. A record with several samples in a frame loses its beats

State: fixed.

**Found by** an independent check of files.

**How it showed.** One signal was published as 0.982 or 0.029, by how it was stored. With wfdb 4, a malformed gain also made microvolts millivolts.

**Cause.** wfdb averages each frame by default, and gives the rate of frames.

**Fix.** Each lead is read whole, and resampled from its own rate. The agent checks each gain itself, and refuses one of 0.

**Test.** `test_each_sample_of_a_frame_is_read` and `test_a_gain_that_is_malformed_or_unknown_is_refused`.
