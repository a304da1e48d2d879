# FILE-123. The advice for a missing lead made lead I stand for four others

State: fixed.

**Found by** an independent check of files.

**How it showed.** A record of eight leads was refused with the example `"III|I"`. With that copied, the label was 0.11 in place of 0.75.

**Cause.** The example was always the record's first lead, and any alias was believed.

**Fix.** A missing limb lead is worked out from two others. An alias between two standard leads is refused, and so is one row for two leads, or an alias that the signal contradicts. The message offers only leads whose names are unknown, and picks none.

**Test.** `test_a_record_of_eight_leads_gives_twelve`, `test_one_lead_is_never_taken_for_another` and `test_an_alias_is_refused_if_the_signal_shows_another_lead`.
