# FILE-10. `check` advises uploading yes-or-no labels as probabilities

State: fixed.

**Found by** an independent check of files.

**How it showed.** 0.05 and 0.95 were published as 0 and 1.

**Cause.** The first output was cast to real numbers, whatever its type.

**Fix.** Such an output is refused, and the others are named. Real numbers that are all 0 or 1 no longer get that advice.

**Test.** `test_a_models_yes_or_no_answers_are_not_taken_for_probabilities`.
