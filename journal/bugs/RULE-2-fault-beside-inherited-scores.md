# RULE-2. While the honest hospitals inherit their scores, a scored site with a plain fault is not named

State: partly fixed.

**How it showed.** Swapped classes, one shuffled class, a shift of one logit and planted findings were each named beside scored hospitals, and never once those had sent the same values under an inherited score.

**Cause.** With fewer than two peers whose uploads are from their scored models, the comparison fell back to `basisOtherModels`, which tests no single class and has far higher thresholds.

**Fix.** A site whose own model was scored is now held to the full thresholds whatever its peers' scores are. Two things keep that from accusing it of what the peers have done. A peer's shift and change of confidence since its score are undone, as far as they took it away from the site. And a wild value counts only if the site's is the extreme one.

A first form of this accused nine sound clinics in a run of the learning study, and an independent check showed why: hospitals that learn together move away from a clinic that has been offline. So a fault that is neither gross nor one of wild values gives `cannot_be_judged`, whose sentence asks for the hospitals' scores too. A clinic gets it only if two scored clinics on the shard find fault with it as well. [The measurements](../quality.md#peers-that-inherit-and-classes-out-of-place) have the false warnings before and after.

What is left is a small fault, or one in a single class, of a clinic that has no such fellows. No comparison can mend that: its uploads and its peers' are the same as if the hospitals had learnt something new, and the clinic had not.

**Cost.** An honest hospital that falls behind peers which inherit can get `cannot_be_judged`. A clinic with no such fellows, whose uploads are still related to the hospitals', is named at four times the expected distance, where it was at two.

**Test.** `TestAScoredSiteWithAFaultIsNamedWhileTheOtherHospitalsInherit`. `TestAnHonestSiteIsNotNamedForWhatItsPeersDoWithoutAScore` and `TestAnHonestSiteIsNotNamedWhenItsPeersImproveTogether` have the honest sites.
The lone clinic's case of `TestAClinicWithAFaultIsNamedWhileTheHospitalsInherit` is expected to fail.
