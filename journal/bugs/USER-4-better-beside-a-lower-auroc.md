# USER-4. `status` called a model better beside a lower AUROC

State: fixed.

**Found by** an independent check, which tried a roll-out as a new user would.

**How it showed.** A clinic read "it is better than one trained on your cases alone: error (log loss) 0.955 against 0.964, AUROC 0.702 against 0.823".

**Cause.** The verdict followed the loss alone.

**Fix.** A model is called better or worse only if the two measures agree. Otherwise `status` says that the models cannot be told apart.

**Test.** `test_a_model_is_called_better_or_worse_only_if_both_measures_agree`.
