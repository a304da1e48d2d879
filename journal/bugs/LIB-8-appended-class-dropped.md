# LIB-8. A model's predictions for an appended class were dropped behind a receipt

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** `new_model` got named counts for four classes, and validation logits for the first three. `submit` took a table with all four, and the fourth had no labels.

**Cause.** The model's classes were guessed from the validation array, and then treated as if the caller had named them, which abstains from the rest.

**Fix.** Counts that contradict the array are refused. A model whose arrays have only the earlier classes is declared for just those, so `submit` refuses a wider table, and names the class.

**Test.** `test_an_appended_class_that_the_caller_gives_is_never_dropped`.
