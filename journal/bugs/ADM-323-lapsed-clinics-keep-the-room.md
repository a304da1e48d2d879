# ADM-323. Clinics that had left kept the room for whole predictions

State: fixed.

**Found by** an independent check.

**How it showed.** After 34 scored clinics were revoked, the three that remained were thinned, and the report had no AUROC.

**Cause.** Neither a revocation nor a lapsed score freed the room.

**Fix.** From level 4, a new generation thins the predictions of each site whose score has lapsed, but for active hospitals. It does so only if the room cannot hold all the enrolled sites.

**Cost.** A revoked site keeps its room until its score lapses. A thinned clinic is measured again from its next score.

**Test.** `TestClinicsWhoseScoresHaveLapsedGiveUpTheRoomForWholePredictions`.
