# SITE-53. A link that comes with a model makes the credentials its weights

State: fixed.

**How it showed.** In attacking SITE-34's fix, an independent check made `vendor.onnx.data` a symbolic link to the credentials. Logits that were made of their bytes were published.

**Cause.** That name is allowed without being listed, and so was whatever it led to.

**Fix.** Weights that are a symbolic or a hard link are refused.

**Cost.** A model from a cache that uses links must be copied out of it.

**Test.** `test_a_link_that_comes_with_a_model_does_not_make_the_credentials_its_weights`.

**Attack.** An independent check tried a hard link and a symbolic link named `vendor.onnx_data`, which were refused, and a path through a linked folder and `..`, which did not reach the credentials. A plain file of weights still worked. Once a symbolic or hard link to the credentials was listed under `files`, as the refusal advised, their bytes were published.
That was the first form of the fix. Links are now refused even if they are listed (`test_a_listed_link_does_not_make_the_credentials_a_models_weights`).
