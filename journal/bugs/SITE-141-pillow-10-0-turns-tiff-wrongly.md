# SITE-141. With Pillow 10.0, a turned TIFF was misread

State: fixed.

**Found by** an independent check of sites.

**How it showed.** The labels had an AUROC of 0.5 with Pillow 10.0.0, and were right with 10.1.0.

**Cause.** The package allowed a release of Pillow that applies a TIFF's orientation wrongly.

**Fix.** It asks for 10.1.

**Test.** None runs on that release, since the suite installs only one. `test_a_tiff_is_read_as_its_tags_say` has such a file.
