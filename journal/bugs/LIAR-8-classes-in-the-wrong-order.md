# LIAR-8. A model whose classes are in the wrong order is often never named

State: open.

**How it showed.** When the mistake was in the validation predictions as well as the uploads, two swapped classes, one flipped class or even all 14 classes off by one gave no warning. The harm is about what the site's absence would cost.

**Cause.** Findings go together in real X-rays, so the model's mean AUROC stays over the 0.55 of `no_skill`, and nothing judges it class by class.

**Test.** `test_a_model_whose_classes_are_swapped_everywhere_is_named`.
