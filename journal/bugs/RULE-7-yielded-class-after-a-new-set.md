# RULE-7. Replacing the validation set could remove the warning `class_yielded`

State: fixed.

**How it showed.** Five hospitals abstained from a class and three yielded it. After `exchange replace-validation` no weight had changed, but 3 of 3 had become 3 of 8, and the warning had gone.

**Cause.** A frozen score had lost its abstentions, and counted as answering every class.

**Fix.** A score keeps its abstentions when it is frozen.

**Cost.** A saved score has a new field, `FrozenAbstentions`, and a frozen one keeps `Blind`.

**Test.** `TestAYieldedClassIsStillWarnedOfAfterTheValidationSetIsReplaced`.

**An independent check** replaced the set three times while the abstaining hospitals were scored anew or inherited, and the warning stayed.
