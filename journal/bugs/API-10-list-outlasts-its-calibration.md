# API-10. A list can be read for 2 s after its calibration has been dropped

State: fixed.

**How it showed.** Found by an independent tester of the API. The tester suspected it, and a test then showed it. The guide says that a calibration is kept for as long as a list that names it can be read.

**Cause.** The state drops a calibration in the step that forgets its rows, and the store deletes those only at its next save.

**Fix.** A read of an earlier list looks its calibrations up, as one of its labels did already, and is `too_old` if one has gone.

**Cost.** One more look at the state for such a read. A list that is read just before that step still names a calibration that is about to go.

**Test.** `TestNoListCanBeReadWhoseCalibrationHasBeenDropped`.

**Tried on the real system.** An independent tester killed nodes under a horizon of 8 s. All 3,054 earlier lists had their calibrations, and none of 988 answers of `too_old` came early.
