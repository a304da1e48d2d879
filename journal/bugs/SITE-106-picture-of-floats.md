# SITE-106. A picture of floating-point values is read as almost black

State: fixed.

**How it showed.** Found by a script of an independent tester of the agent, which gave the reader of pictures a TIFF file with values from 0 to 1.

**Cause.** The guide names only PNG and JPEG, but the agent opens whatever Pillow can. That converts floats to 8 bits by cutting off their fractions.

**Fix.** Such a picture is unreadable, since nothing says what range its values have.
We tried accepting those whose values lie between 0 and 255 and exceed 1. An independent tester showed that a resized picture with a maximum of 1.03 was then read as black again, so that was taken back.

**Cost.** Floats from 0 to 255 were read rightly, and are now refused too, as another tester showed. A reference set that was pinned with such files needs a new exchange.

**Test.** `test_a_picture_of_floats_is_refused`.
