# AGENT-324. The advised `leads` setting ended all flags, or left the doubt

State: fixed.

**Found by** an independent check.

**How it showed.** With features and a model of 0.4, sound records lost their flags. With a model whose first case had numbered leads, the setting did nothing.

**Cause.** Stand-ins were distrusted by the present settings, and not by those they were made with. The setting was also matched by each lead's first name only.

**Fix.** The record notes the examples' form and the steps that were unset at that time. Any of a lead's names may match, if the reference items bear out the order.

**Test.** `test_stand_ins_from_before_a_setting_still_show_what_the_model_has_learnt` and `test_both_names_end_the_doubt_of_a_model_whose_first_case_has_numbered_leads`.

**Cost.** Two more fields in the record. Features that were packed without `leads` are still refused once it is set, so the next turn fetches the items.
