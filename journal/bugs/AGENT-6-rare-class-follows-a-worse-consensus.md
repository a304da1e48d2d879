# AGENT-6. A rare class follows a consensus that is worse than the site's cases, and the site uploads the echo

State: fixed where there is a contest, and otherwise a limit.

**Found by** an independent check of the site agent.

**How it showed.** Beside a hospital that was blind to pneumonia, a clinic with ten cases fell from an AUROC of 0.94 to 0.82, in its uploads too. The hospital's withdrawal did not undo that.

**Cause.** A class that failed its trial still got the worth that the other classes chose, and did not count as borrowed.

**Fix.** No unjudged class of the consensus is uploaded. Any class that used the consensus goes with a discredited teacher. A consensus that ranks three or more cases worse by 1.5 standard errors gets a worth of 0. In 20 simulated clinics each with 4, 6 and 10 cases, a blind teacher cost over 0.08 of AUROC in 19, 19 and 16 before, and in 4, 3 and 0 now. With two errors that was 10, 4 and 0. A true consensus is refused in one class of 30 clinics. When two cases were enough it was refused in six, which [SITE-45](SITE-45-first-case-of-a-class.md)'s test forbids.

A second design asked the teacher to lift the positive cases' mean logit by some standard errors, since sizes tell more than ranks. It was built, and taken out again.

| standard errors | clinics of 20 that a blind teacher harms | classes of 100 in which a true teacher is refused |
| --- | --- | --- |
| none, or 0.5 | 5 | 0 |
| 1 | 4 | 1 |
| 1.5 or 2 | 2 | 3 |

SITE-45's test forbids the last column. In the two clinics that remain, the blind teacher by luck ranks the four cases better than the clinic's own head does, so their cases speak for it.

**Cost.** A handful of cases still cannot always refute a teacher. A softmax that wins on the held-out cases is still uploaded whole.

**Test.** `test_a_rare_class_is_never_echoed_nor_ruined_by_a_consensus_that_is_good_at_the_others` and `test_a_tested_class_loses_what_its_withdrawn_teacher_taught`.
What remains with four cases is shown by `test_a_blind_teacher_harms_no_clinic_with_four_cases_of_a_class`, which is expected to fail.

## In release 0.4

In the [contest of heads](../contest-of-heads.md), a head from the site's cases alone competes with the one that the blind teacher taught. `test_a_blind_teacher_does_not_harm_a_clinic_with_two_cases_of_a_class` shows that, and `test_with_no_contest_a_blind_teacher_harms_some_clinics_with_four_cases_of_a_class` asserts the limit.
