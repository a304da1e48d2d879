# AGENT-64. A bad round stays held if its culprits joined with it

State: fixed where there is a contest, and otherwise a limit.

**Found by** an independent check of the agent's fixes.

**How it showed.** Three new hospitals joined two, inverted one round, and left. The model stayed at an AUROC of 0.03, and `status` warned.

**Cause.** Earlier labels count against later ones only if they were about as strong. Otherwise two faulty hospitals could undo what three further ones had mended, once those were away.

**Tried.** Two weaker conditions, on the real predictions of [the earlier trials](../weaker-labels.md), in 3 divisions of 14 classes. In each case further hospitals join for one round and leave. A cell counts the classes, of 42, that end with the worse labels.

| hospitals | **about as strong** | any skilled labels dispute | those of three or more do |
| --- | --- | --- | --- |
| 3 inverted join 2 sound | 42 | 0 | 42 |
| 4 inverted join 3 sound | 42 | 0 | 0 |
| 3 sound join 2, of which 1 is inverted | 0 | 38 | 0 |
| 4 sound join 3, of which 2 are inverted | 0 | 42 | 42 |

Each rule only moves the harm, of up to 0.73 of AUROC, to a case that needs fewer faulty sites. So the present one stays.
A third let three clinics dispute one hospital. It was taken out again: on a real cluster the vote kept one inverted hospital from changing four clinics' labels at all. Two did ruin them, and were held at 0.02.

**Why the labels cannot decide.** Swap a class for its opposite. Three inverted hospitals that join two sound ones then become three sound ones that join two inverted ones, with the same labels and counts.
Only true labels tell the two apart, such as a clinic's own cases or an audit. Otherwise withdraw the culprits, or use `rollback`.

**Test.** `test_a_bad_round_goes_though_its_culprits_joined_with_it` is expected to fail. `test_what_further_hospitals_mended_stays_when_they_leave` is its mirror image, and passes.

## In release 0.4

The [contest of heads](../contest-of-heads.md) has the true labels that tell a round from its mirror image. `test_hospitals_that_outvote_the_others_for_one_round_leave_the_better_model` plays both with real agents. `test_with_no_contest_the_guard_holds_a_bad_round_back` asserts the limit.
