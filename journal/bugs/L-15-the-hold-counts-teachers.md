# L-15. Poor hospitals replace as many good ones

State: open.

**Found by** a reading of the journal and the known issues.

**How it showed.** The triage model learns flatter labels, with only a warning. It also keeps a bad round whose culprit stays away.

**Cause.** The hold counts teachers.

**Fix.** None for these. A hold on flatter labels is what `test_an_overconfident_bad_round_goes_once_it_is_mended` forbids: without labels, poor teachers look like mended ones. At level 2, the withdrawal of hospitals that never taught a class no longer counts against its hold.

**Test.** `test_poor_hospitals_do_not_replace_as_many_good_ones`, which is expected to fail.
