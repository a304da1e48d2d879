# LIAR-11. Sound clinics whose models have very few features are named

State: open.

**How it showed.** Found by an independent tester of the warnings. Five hospitals and 100 clinics trained logistic regression on one synthetic population with ChestX-ray14's prevalences, with right labels and the right order of classes.
With 8 features and 500 cases, up to 3 clinics got `far_from_others`, and with 4 features and 300 cases, 48 did. None did in five runs with 16 to 64 features, nor with eight real models. The site is told too. No label changes.

**Cause.** By a reading, it is the search for misplaced classes of [LIAR-8](LIAR-8-classes-in-the-wrong-order.md). A clinic has only guessed at its rare classes. Among many features a guess resembles nothing, but among few it can by accident fit another class well, or run against the peers'.

**Fix.** None has been tried.

**Test.** `TestSoundClinicsWhoseModelsHaveFewFeaturesAreNotNamed` passes with 32 features. With 4 it names 9 clinics of 30, and is expected to fail.
