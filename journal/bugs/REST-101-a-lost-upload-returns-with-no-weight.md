# REST-101. A lost upload returned with weight 0

State: fixed, from level 3.

**Found by.** An independent check, which restored from a log with no payloads.

**How it showed.** An upload was declared lost, and its site sent it again after its model's score had lapsed. It got a receipt, with no
calibration and a quality weight of 0, so the labels changed.

**Cause.** `accept` weighed it as a new upload. A new cap, kind or region of its site changed its line in the same way.

**Fix.** It gets the line of its lost receipt, less any class in which its site has been muted since.

**Test.** `TestALostUploadReturnsWithItsLineWhateverHasChangedSince`.
