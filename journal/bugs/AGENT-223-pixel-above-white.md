# AGENT-223. One bright pixel made the model skip its normalisation

State: fixed.

**Found by** an independent check.

**How it showed.** A film in JPEG-LS with one value above its `BitsStored` lost its flag.

**Cause.** With no window, greys were not clipped, and the model takes anything above 1 for normalised.

**Fix.** `dicom.read` clips every grey to 0..1.

**Test.** `test_a_pixel_above_the_stated_depth_is_white`.

**Cost.** None.
