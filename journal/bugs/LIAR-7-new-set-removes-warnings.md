# LIAR-7. Replacing the validation set removed warnings about uploads that still counted

State: fixed.

**How it showed.** A hospital with two swapped classes lost its warning, with every faulty upload live and its weight frozen.

**Cause.** The replacement clears all validation predictions, so the next look had no basis, and took that for innocence.

**Fix.** That of [RULE-1](RULE-1-warning-goes-too-soon.md).

**Test.** `test_a_warning_outlasts_the_replacement_of_the_validation_set`.

**An independent check** replaced the set twice, had the peers scored anew, and had the site send predictions that match its fault. The warning stayed.
