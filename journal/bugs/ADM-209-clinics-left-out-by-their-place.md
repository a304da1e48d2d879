# ADM-209. A pilot's clinics were left out of the figures by their place in the list

State: fixed.

**Found by** an independent check.

**How it showed.** With 634 sites enrolled and eight taking part, the report gave 0.82 for labels that had 0.91, and did not say that it left anybody out.

**Cause.** The room for whole predictions was reserved by the order of enrolment.

**Fix.** From level 4 the state counts the sites that have whole predictions, and a clinic gets room while there is any. The rules thin predictions that arrive after the room has gone. At every level the report counts the live sites that it leaves out.

**Cost.** A revoked site keeps its room until it is withdrawn, or the validation set is replaced.

**Test.** `TestAClinicIsMeasuredWhateverItsPlaceInTheList` and `TestWholePredictionsKeepToTheirRoomAndTheReportCountsTheRest`.
