# L-15. The hold only counts teachers

State: fixed where there is a contest, and otherwise a limit.

**Found by** a reading of the journal and the known issues.

**How it showed.** The triage model learnt from poor hospitals that replaced as many good ones. It kept a bad round whose culprit stayed away. And the withdrawal of a site that never taught it could end a hold.

**Cause.** The hold counted teachers, and took any withdrawal for that of one.

**Fix.** Each part is closed wherever the agent can tell. [The trials](../weaker-labels.md#comparing-the-labels-item-by-item) have the numbers.

| part | now | still open | why |
| --- | --- | --- | --- |
| Poor teachers | Held, if the new labels bear out the kept ones | Under three teachers; no validation set; within two days of a rise | One site can add noise that looks just like knowledge, and a hold would keep that |
| A bad round | It goes if the labels before and after agree against it | A first round; no validation set; a mild fault. `status` reports a contradiction | An honest site that stays looks like a liar that stays |
| Unrelated withdrawals | At level 2, no clinic's ends what only hospitals taught | A later hospital's; a clinic's, where clinics and at most one hospital taught | To say whether a withdrawn site taught a version would name it |

The last part had a trap. A lying hospital that is made a clinic, uploads again and is then withdrawn counted as a clinic, so its lie would have been held. At level 2 the exchange now remembers that it was a hospital.

**Cost.** About a tenth of harmless changes of all the teachers are held too. Each round reads the kept labels.

**Test.** Those of `python/tests/test_agent_holds.py`, from `test_poor_hospitals_do_not_replace_as_many_good_ones` to the property test.
`test_two_poor_hospitals_do_not_replace_two_good_ones` and `test_a_hold_outlasts_a_later_hospital_that_never_taught_it` are expected to fail.

**What stays open.** No hold begins, either, if the first poor round has a far lower mean, as it often has in a rare class. [AGENT-62](AGENT-62-a-hold-against-poor-teachers-leaks.md) has the rule that was tried. `test_a_hold_begins_though_the_poor_teachers_mean_is_low_at_once` is expected to fail.

## In release 0.4

The [contest of heads](../contest-of-heads.md) keeps the good model, whatever the number of teachers, their mean or the day. `test_two_poor_hospitals_do_not_replace_two_good_ones` and `test_poor_hospitals_do_not_undo_a_rise_of_the_day_before` show that with real agents.
With no contest, a round of poor labels and a mended fault give the same labels and counts. `test_with_no_contest_poor_hospitals_do_not_replace_as_many_good_ones` asserts that limit, and `test_a_later_hospitals_withdrawal_ends_a_hold_with_a_warning` the one about withdrawals.
