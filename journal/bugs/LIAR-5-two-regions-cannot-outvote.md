# LIAR-5. Twelve sound clinics in two regions cannot outvote one clinic

State: open.

**How it showed.** The hospitals abstained from edema, and only two regions saw it. One lying clinic took the class from an AUROC of 0.826 to 0.514. It was named, and the operator was warned of too few voices.

**Cause.** The clinics of a region are one voice, which is a plain mean of probabilities, and two voices give no vote.

**Test.** `test_twelve_clinics_of_two_regions_outvote_one`.
