# SITE-31. An inverse presentation shape is ignored

State: fixed.

**How it showed.** A `MONOCHROME2` image with `PresentationLUTShape = INVERSE` was read as its negative.

**Cause.** Only `MONOCHROME1` inverted an image.

**Fix.** Either inverts it, and both together invert it once.

**Test.** `test_an_inverse_presentation_shape_inverts_an_image_once`, in python/tests/test_agent_items.py.

**An independent check** updated an agent that had such images, and saw its inverted model replaced.
