# API-2. Predictions for an old validation set are scored against a new one of its name

State: fixed.

**How it showed.** Found by an independent tester of the API. The sets were named odd, even and odd again, with new labels. A sound hospital's spooled predictions for the first were accepted, and gave it a quality weight of 0 in place of 32.

**Cause.** Predictions say only by its name which set they are for, and a new name was compared only with the present one.

**Fix.** An exchange remembers the name of each set that it has had, with the digest of its labels, and refuses other labels under any of those names. The same set may come back.

**Cost.** About 100 bytes of state for each set. A restore forgets the sets that came after its backup.

**Test.** `TestTheNameOfAValidationSetKeepsItsLabels`.

**Tried on the real system.** An independent tester saw other labels refused under an earlier name, and the same set accepted again. The change needed a new format (API-11).
