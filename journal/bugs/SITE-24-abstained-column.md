# SITE-24. In a single-label exchange, an abstained column changes the other classes

State: fixed.

**How it showed.** With 99 in the column of a class from which the model abstained, labels of 0.95 and 0.05 became 0.5 and 0.5.

**Cause.** The softmax was taken over that column too.

**Fix.** The column is left out of the softmax. It may also hold any numbers among `probabilities=`, which used to be refused. The built-in learner's column is no filler, so it now takes its own softmax, and uploads what it did before.

**Cost.** Such a shard that is submitted again for the same model, after an update of the client, has other values, and gets `conflict`. Its first upload stands.

**Test.** `test_the_column_of_a_class_that_a_model_abstains_from_may_hold_any_numbers`, in python/tests/test_names.py.

**An independent check** read the fix, and found nothing.

**Attack.** An independent check packed logits whose abstained column held infinities, NaN, huge numbers and values that follow another column, as arrays and reordered DataFrames, for shards and validation, at both steps and with an unreadable row. The bytes never depended on that column.
