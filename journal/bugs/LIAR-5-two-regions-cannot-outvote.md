# LIAR-5. Twelve sound clinics in two regions cannot outvote one clinic

State: open.

**How it showed.** The hospitals abstained from edema, and only two regions saw it. One lying clinic took the class from an AUROC of 0.826 to 0.514. It was named, and the operator was warned of too few voices.

**Cause.** The clinics of a region are one voice, which is a plain mean of probabilities, and two voices give no vote.

**Fix.** None has been made. The one that we chose, in a NumPy copy of the rule, applies where under three voices but at least three clinics are skilled: clamp each clinic's value between the second lowest and the second highest of the clinics that answer. It lifted such a case from 0.53 to 0.73, and cost at most 0.04, where one clinic is far better than the others. It changes the rule and both checkers. Until then, enrol the clinics that see such a disease under at least four regions.

**Test.** `test_twelve_clinics_of_two_regions_outvote_one`.
