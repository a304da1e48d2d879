# LEAD-16. The triage model has no output `logits` if the backbone has one

State: fixed.

**Found by** an independent check that followed earlier leads.

**How it showed.** It was called `triage_logits`.

**Cause.** The export gave way to the backbone's name.

**Fix.** The backbone's tensor is renamed.

**Cost.** Software that asks for `triage_logits` or `triage_probabilities` must use the documented names.

**Test.** `test_the_outputs_have_their_names_though_the_backbone_uses_them`.
