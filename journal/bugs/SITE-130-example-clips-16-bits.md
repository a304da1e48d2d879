# SITE-130. An example read images of 16 bits as white

State: fixed.

**Found by** two independent checks.

**How it showed.** `examples/torch_images_site.py` uploaded 0.35 for a PNG of 16 bits, and 0.56 for the same image in 8. With only such images, the labels had an AUROC of 0.5.

**Cause.** Pillow's conversion to 8 bits makes every value above 255 white.

**Fix.** The example reads greys as floating-point numbers, and divides them by the white of their depth. No other example reads images.

**Test.** `test_a_site_that_reads_image_files` has one image in both depths.
