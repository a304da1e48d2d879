# L-48. A class of clinics is not held when most of them lose their skill

State: open.

**Found by** a reading of the journal and the known issues.

**How it showed.** The agent took labels that one skilled clinic stood behind, in place of those of four.

**Cause.** The support counts clinics as the list has them, to hide which are skilled.

**Fix.** The class is now held when its labels show the loss, by the rule of [L-15](L-15-the-hold-counts-teachers.md). With three good clinics lost and a poor one left, the model keeps an AUROC above 0.95.

**What stays open.** It is not held while the labels stay about as telling. In the first test of this bug, the one clinic that is left is as good as the four were, and the labels and the counts are the same, bit for bit.
Only a count of skilled clinics could tell that case from no change, and `TestSupportIsTheSameWhateverAFurtherClinicKnowsAndWhereverItIs` forbids [such a count](../withheld-lists.md).

**Test.** `test_a_class_is_held_while_its_teachers_have_lost_their_skill`. `test_a_class_of_clinics_is_held_when_most_of_them_lose_their_skill` is expected to fail.

**An independent reading** agrees that no sound fix can pass the second test. It ran nothing. The four clinics upload the same values, and the three that go blind then sit out, so the rule gives the same labels. The support is one voice and four clinics both times.
An agent that held there would also hold when sound clinics retrain. So the test is wrong: it reports "poor labels taken" of good labels, and shows no harm. It should give way to one whose last clinic is a little worse, and which measures the model's AUROC.
