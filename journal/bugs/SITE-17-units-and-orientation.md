# SITE-17. ECG records in microvolts and rotated photographs are used as they are

State: fixed.

**How it showed.** One heart gave an input 1,000 times as large from a record in microvolts. A telephone's photograph was read on its side. Records with other leads or another rate than the reference items passed without a word.

**Cause.** Units and orientation tags were ignored, and nothing compared one record with another.

**Fix.** Voltages are converted to millivolts, and pictures are turned upright. `check` and each round of learning compare the leads and rates of the cases with each other and with a reference item, and ask for `leads` or `rate_hz` if they differ.

**Cost.** A model that was made for records in microvolts now needs `scale = 1000`, and a `scale` that made up for them must go. Otherwise such a model silently gets values that are 1,000 times smaller. Triage software must convert as the agent does.

**Test.** `test_one_heart_gives_one_input_whatever_the_units_of_its_record`, `test_a_photograph_is_turned_upright` and `test_cases_that_are_recorded_otherwise_than_the_reference_items_are_reported`, in python/tests/test_agent_items.py.

**An independent check** found that leads which were only spelt otherwise stopped the agent, with no way out. Leads now differ only in their number, or if one name is in two places (`test_leads_that_are_only_spelt_otherwise_are_accepted`).
