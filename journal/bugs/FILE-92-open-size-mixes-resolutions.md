# FILE-92. A backbone that takes any size was given two resolutions

State: fixed.

**Found by** an independent check of the agent and the client.

**How it showed.** A head was learnt on images of 256 pixels and applied to reference images of 32. 59% of the labels were wrong, while `status` showed an AUROC of 1.000.

**Cause.** Nothing asked for `size` if the model left it open.

**Fix.** `check` and the learner stop and ask for it, if over a fifth of the sampled cases are 1.5 times as large or small as all the sampled reference images.

**Cost.** Such a site has to set `size`.

**Test.** `test_a_backbone_that_takes_any_size_is_not_given_two_resolutions`.
