# FILE-210. A model with an 8-bit backbone failed its trial for good

State: fixed.

**Found by** an independent check.

**How it showed.** It did so on two threads, and not on one.

**Cause.** Features had one thread an item, and the trial had several. Their sums round differently, and 8 bits magnify that.

**Fix.** Every ONNX model runs with one thread an item, and with `session.x64quantprecision`, without which 8-bit products saturate on AVX2 (FILE-201). Such a backbone has a new key and identity, so no earlier output or head is mixed with the new ones. A triage file of release 0.4 still runs without the option, since its head was fitted so. A model of 8 bits no longer normalises by itself, which would round in a third way.

**Test.** `test_a_triage_model_computes_as_its_features_were_computed` and `test_nothing_that_may_have_saturated_is_mixed_with_exact_products`.

**Cost.** One patient's score uses one core. A site with an 8-bit model computes its outputs again, once. The option's cost in speed was not measured.
