# SITE-37. What a withdrawn site taught can stay in a clinic's triage model

State: fixed.

**How it showed.** A hospital alone taught a class, with a high logit for every item, and was withdrawn. A clinic with no case of that class still gave every patient a probability of 0.95. Before the fix of SITE-4 that lasted until a new head was kept. After it, the class was copied into every later head.

**Cause.** The agent keeps a class whose teachers are away, and the coordinator did not tell a site that another was withdrawn.

**Fix.** The exchange's description now has `withdrawal_marks`, a number for each class that changes whenever a site that has ever taught the class is withdrawn. It names no site.
The agent notes the marks that its labels had. If that of a class of which it has no case changes, a round begins at once, and the triage model then has only what the consensus now teaches of that class.

A first fix looked for a teacher that had left one shard's list too early to have expired, and is gone. It missed a clinic that was away for longer, a site that was withdrawn after its uploads had expired, and a liar beside an honest teacher.

**Cost.** There is a new field in the API, in an exchange's saved progress, and in a site's row, which remembers the classes that it has stopped teaching.
A clinic also drops a class when an honest or long-gone teacher of it is withdrawn while its other teachers are away. The class returns with them. After a restore, an override or a fork, any site's withdrawal has that effect, and can make a softmax give way to a worse one. An agent that is updated treats every earlier mark as new, once.

**Test.** `test_what_a_withdrawn_site_taught_leaves_the_triage_model`, `..._leaves_though_the_clinic_was_away`, `..._leaves_though_another_teaches_the_class` and `test_a_class_stays_until_its_own_teacher_is_withdrawn_however_late`, in python/tests/test_agent_triage.py.
`test_what_a_withdrawn_site_taught_does_not_stay_without_a_word` no longer withdraws its site, since the class would then be gone. It still requires that `status` says how to drop a class that has no teacher, and that this works.

**An independent check** showed the bug. An attack on the fix found that any withdrawal let a head which had failed its test replace the site's own classes too. Now only the class changes (`test_another_sites_withdrawal_does_not_make_the_clinics_own_class_worse`).
A softmax, or a model with an earlier backbone, must still be replaced whole, and `status` says if the new one is worse.
A cluster knows nothing of uploads that a restore, an override or a fork has undone, so at first withdrawing their site marked no class for them. In any history but the first, a withdrawal now marks every class (`TestAWithdrawalAfterARestoreMarksWhatWasUndone`).

**Attack.** An independent check saw the first of these tests fail with the fix removed, and ran withdrawals at a clinic with one case of the class. If that case was held out, the withdrawn liar's class stayed in the file; if it was not, the withdrawal forced a softmax that had failed its test over one that had never used the consensus.
Both are fixed, and shown by `test_a_withdrawn_sites_class_goes_though_the_clinics_one_case_is_held_out` and `test_a_withdrawal_forces_no_softmax_over_one_that_never_used_the_consensus`.
