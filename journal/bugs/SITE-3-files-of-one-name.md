# SITE-3. If patients' files share a name, a wrong triage model is kept and `status` says that it is better

State: fixed.

**How it showed.** A clinic whose files were all called `frontal.png` wrote its labels inverted, and then corrected them. The triage model stayed at an accuracy of 0, while `status` reported an AUROC of 1.

**Cause.** A case was known by the last part of its path. The kept head thus seemed to have seen the held-out cases, was never tested again, and its recorded loss stood for ever. Without a `patient` column, such files also all fell on one side of the split.

**Fix.** A case is known by its path from the table. Names in older records are still understood. Where the kept head really cannot be tested again, the exported file itself is run on the held-out cases, and its recorded loss protects it only if it does no worse than that. `status` then says that the model cannot be tested, and gives no old figures. Files that share a name are split by their whole path; others stay on the side where they were.

**Cost.** While a model of another backbone stays, each round runs it on all the held-out cases.

**Test.** `test_corrected_labels_reach_the_triage_model_whatever_the_files_are_called`, `test_files_of_one_name_fall_on_both_sides_without_a_column_of_patients` and `test_a_model_that_is_wrong_on_the_cases_goes_whatever_its_recorded_loss`, in python/tests/test_agent_triage.py.

**An independent check** updated an agent whose files shared a name, and found nothing. The first test passes with either of the two defences alone.
