# SITE-106. A picture of floating-point values is read as almost black

State: fixed.

**How it showed.** Found by a script of an independent tester of the agent, which gave the reader of pictures a TIFF file with values from 0 to 1.

**Cause.** The guide names only PNG and JPEG, but the agent opens whatever Pillow can. That converts floats to 8 bits by cutting off their fractions.

**Fix.** Such a picture is unreadable if its values are all at most 1, or if any is outside 0 to 255.
The first fix refused every picture of floats. An independent tester showed that those from 0 to 255 had been read rightly, so they still are.

**Cost.** None.

**Test.** `test_a_picture_of_floats_is_refused` and `test_a_picture_of_floats_from_0_to_255_is_read`.
