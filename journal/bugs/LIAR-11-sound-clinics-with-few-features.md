# LIAR-11. Sound clinics whose models have very few features are named

State: a limit.

**How it showed.** Found by an independent tester of the warnings. Five hospitals and 100 clinics trained logistic regression on one synthetic population with ChestX-ray14's prevalences, with right labels and the right order of classes.
With 8 features and 500 cases, up to 3 clinics got `far_from_others`, and with 4 features and 300 cases, 48 did. None did in five runs with 16 to 64 features, nor with eight real models. The site is told too. No label changes.

**Cause.** It is the search for misplaced classes of [LIAR-8](LIAR-8-classes-in-the-wrong-order.md). A clinic has only guessed at its rare classes. Among many features a guess resembles nothing, but among few it can by accident fit another class well, or run against the peers'.
Nearly all are named for two classes that fit other places, and few for a reversed one. Small neural networks with 4 features are named too, and so were 15 of 600 linear models with 12 features and 200 cases.

**Fix.** We tried four changes in a NumPy copy of that search, on one shard of 500 items. Each named fewer sound clinics, but also missed more faulty ones, so none was kept.
The figures are from 20 seeds that were not used for tuning, and each is the number of clinics of 600 that were named. *Chance* is the usual correlation of a class's error with the hospitals' other classes. It is about 0.45 with 4 features, and 0.1 with real models.

| variant | sound, 4 features | a swap, 4 features | three classes rotated, 4 features | sound, 8 features | a swap, 8 features | a swap, real models | three rotated, real models |
| --- | --- | --- | --- | --- | --- | --- | --- |
| the search as it is | 307 | 556 | 587 | 18 | 492 | 370 | 511 |
| the misplaced classes must form a cycle | 84 | 427 | 423 | 3 | 445 | 370 | 317 |
| only classes with six declared cases or more count | 171 | 479 | 558 | 8 | 455 | 370 | 511 |
| the threshold is at least twice chance | 11 | 217 | 301 | 0 | 297 | 290 | 419 |
| the same, but only where chance is above 0.3 | 11 | 217 | 301 | 17 | 458 | 370 | 511 |

We know of no fix that costs nothing. A sound clinic that has guessed two classes the wrong way round uploads the same values as one that guessed them rightly and then swapped them, so whatever spares the first misses the second.
The last variant is the one to take if false warnings are thought worse than missed swaps. It leaves real models alone, but does nothing for 8 features or for the small neural networks, of which it named 132 in place of 134.

**Test.** `TestSoundClinicsWhoseModelsHaveFewFeaturesAreNotNamed` passes with 32 features. With 4 it names 9 clinics of 30, and is expected to fail.
