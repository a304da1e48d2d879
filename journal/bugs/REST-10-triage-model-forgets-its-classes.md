# REST-10. A triage model forgets an old class when a restore undoes an appended one

State: fixed.

**Found by** an independent check of restores.

**How it showed.** After a restore, a model of three classes was replaced by one that answered only one.

**Cause.** A file with more classes than the exchange was taken for a damaged one.

**Fix.** Such a file is left alone, and `status` says why. Uploads go on. If the operator appends another class instead, the model's classes are carried over by name.

**Test.** `test_a_restore_that_undoes_a_class_costs_the_model_none_of_the_others`.
