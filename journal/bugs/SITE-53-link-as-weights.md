# SITE-53. A link that comes with a model makes the credentials its weights

State: fixed.

**How it showed.** In attacking SITE-34's fix, an independent check made `vendor.onnx.data` a symbolic link to the credentials. Logits that were made of their bytes were published.

**Cause.** That name is allowed without being listed, and so was whatever it led to.

**Fix.** If it is a symbolic or a hard link, it counts only when `files` lists it.

**Cost.** A model from a cache that uses links needs that line.

**Test.** `test_a_link_that_comes_with_a_model_does_not_make_the_credentials_its_weights`.
