# FILE-126. A DICOM file's uncounted frames were read as channels

State: fixed.

**Found by** an independent check of files.

**How it showed.** With no NumberOfFrames, the message blamed `size` and `channels`. With those set, the reader gave an array of the wrong shape.

**Cause.** Only the tag was tested, and pydicom returns every frame that it finds.

**Fix.** The decoded array is tested too.

**Test.** `test_frames_that_the_file_does_not_count_are_refused`.
