# FILE-13. With Pillow before 13, a TIFF with an orientation tag is scrambled

State: fixed.

**Found by** an independent check of files.

**How it showed.** Nodules were published as 0.18, and not 0.95.

**Cause.** Given a path, Pillow maps the file with its turned size.

**Fix.** It is given an open file.

**Test.** `test_a_tiff_is_read_as_its_tags_say`, which shows this only with such a Pillow, as on Python 3.10.
