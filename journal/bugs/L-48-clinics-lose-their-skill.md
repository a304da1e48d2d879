# L-48. A class of clinics is not held when most of them lose their skill

State: fixed where there is a contest.

**Found by** a reading of the journal and the known issues.

**How it showed.** The agent took labels that one skilled clinic stood behind, in place of those of four.

**Cause.** The support counts clinics as the list has them, to hide which are skilled.

**Fix.** The class is now held when its labels show the loss, by the rule of [L-15](L-15-the-hold-counts-teachers.md). With three good clinics lost and a poor one left, the model keeps an AUROC above 0.95.

**What stays open.** It is not held while the labels stay over two thirds as telling. Three good clinics went blind, and a poorer one was left. As that one was made poorer, the model lost 0.01, 0.02, 0.03, 0.04, 0.05 and 0.07 of AUROC; at the last step the first class was held.
A count of skilled clinics would show it, but `TestSupportIsTheSameWhateverAFurtherClinicKnowsAndWhereverItIs` forbids [such a count](../withheld-lists.md).

**Test.** `test_a_class_is_held_while_its_teachers_have_lost_their_skill`. `test_a_class_of_clinics_is_held_when_most_of_them_lose_their_skill` is expected to fail, by 0.07.
Its first form had four equal clinics. An independent reading showed that the labels then stay the same, so that it showed no harm and could never pass.

## In release 0.4

The [contest of heads](../contest-of-heads.md) needs no count of skilled clinics. `test_a_class_of_clinics_is_held_when_most_of_them_lose_their_skill` passes.
