# ADM-206. The best hospital could be one that answered only an easy class

State: fixed.

**Found by** an independent check.

**How it showed.** One report had a best hospital of 0.96 beside a best single site of 0.78.

**Cause.** Each model was ranked by the mean of its own classes.

**Fix.** From level 4 all are measured on the classes of the consensus. A hospital must meet the tests of the best single site. A class that a student or a clinic lacks counts as a guess, since leaving such a model out would often leave no figure.

**Cost.** Points that were saved below level 4 stay as they are.

**Test.** `TestTheLearnersAreComparedOnTheSameClasses`.
