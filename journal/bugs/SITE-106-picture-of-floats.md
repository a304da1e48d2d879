# SITE-106. A picture of floating-point values is read as almost black

State: fixed.

**How it showed.** Found by a script of an independent tester of the agent, which gave the reader of pictures a TIFF file with values from 0 to 1.

**Cause.** The guide names only PNG and JPEG, but the agent opens whatever Pillow can. That converts floats to 8 bits by cutting off their fractions.

**Fix.** Such a picture is unreadable, since nothing says what range its values have.

**Cost.** A site whose floats run from 0 to 255 must now convert its pictures too.

**Test.** `test_a_picture_of_floats_is_refused`.
