# RULE-2. While the honest hospitals inherit their scores, a scored site with a plain fault is not named

State: partly fixed, and the rest is a limit.

**How it showed.** Swapped classes, one shuffled class, a shift of one logit and planted findings were each named beside scored hospitals, and never once those had sent the same values under an inherited score.

**Cause.** With fewer than two peers whose uploads are from their scored models, the comparison fell back to `basisOtherModels`, which tests no single class and has far higher thresholds.

**Fix.** A site whose own model was scored is now held to the full thresholds whatever its peers' scores are. Two things keep that from accusing it of what the peers have done. A peer's shift and change of confidence since its score are undone, as far as they took it away from the site. And a wild value counts only if the site's is the extreme one.

A first form of this accused nine sound clinics in a run of the learning study, and an independent check showed why: hospitals that learn together move away from a clinic that has been offline. So a fault that is neither gross nor one of wild values gives `cannot_be_judged`, whose sentence asks for the hospitals' scores too. A clinic gets it only if two scored clinics on the shard find fault with it as well. [The measurements](../quality.md#peers-that-inherit-and-classes-out-of-place) have the false warnings before and after.

A clinic with no such fellows is also held against itself. Findings go together, and nothing that the hospitals learn changes how they do so in the clinic's own model.
So it is named if a class is unrelated to the peers', and also correlates with another of its own classes quite differently than in its validation predictions, unless the peers' classes have changed as much.
An independent check found three faults in the first form of this, which are mended. A second fault in another class hid the first. Nearly constant classes had a sound clinic named. And a shard of very sick patients changes a sound model's correlations by as much, which is why the class must be unrelated too.
With real models, a lone clinic with one class out of order was [named in 24 runs of 24](../quality.md#a-lone-clinic-planted-findings-and-swaps), where it had been in none.

What is left is a lone clinic's fault that this cannot see: a small shift, a swap of classes that are much alike, or disorder in a class that goes with no other.
No comparison of the live uploads can mend the last. Shuffle that class in the clinic's upload, or shuffle it the other way in all of the hospitals'. The two sets of uploads differ only in the order of that class's items, and in the second the clinic is sound.
Nor can one mend the shift. A clinic that has added a logit gives the same predictions and uploads as a sound one on a shard of sicker patients, beside hospitals that have since taken a logit off.
A lone clinic with a real model that swaps two classes only in its uploads is [named in 21 runs of 24](../quality.md#swaps-in-clinics). One attempt at [LIAR-8](LIAR-8-classes-in-the-wrong-order.md) made that 23, but named more sound clinics.
A later variant was taken back for the same reason, and added almost nothing here: of 5,200 such swaps in clinics that had fellows, [4,841 were named where 4,837 had been](../quality.md#swaps-in-clinics-the-second-attempt). We know of no fix left to try.

**Cost.** An honest hospital that falls behind peers which inherit can get `cannot_be_judged`. A clinic with no such fellows, whose uploads are still related to the hospitals', is named at four times the expected distance, where it was at two.

**Test.** `TestAScoredSiteWithAFaultIsNamedWhileTheOtherHospitalsInherit`. `TestAnHonestSiteIsNotNamedForWhatItsPeersDoWithoutAScore` and `TestAnHonestSiteIsNotNamedWhenItsPeersImproveTogether` have the honest sites.
`TestALoneClinicIsNamedIfItsUploadsAreUnlikeItsOwnModel` has the clinic that is held against itself, as do `TestASecondFaultDoesNotHideALoneClinicsFirst` and `TestAClinicWithTwoFlatClassesIsNotUnlikeItsModel`.
The lone clinic's case of `TestAClinicWithAFaultIsNamedWhileTheHospitalsInherit`, whose classes are independent, is expected to fail.
