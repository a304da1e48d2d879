# FILE-112. DICOM with a decimal comma was refused obscurely

State: fixed.

**Found by** an independent check of ordinary files and surroundings.

**How it showed.** The message was Python's own.

**Cause.** The tag went straight to `float`.

**Fix.** A comma is a decimal point, unless it could group thousands. That, and any other text, is refused with the tag's name. Beside it, a signal in EDF or XML is told to become a WFDB record, and a model may take batch x height x width.

**Test.** `test_a_decimal_comma_in_dicom_is_read` and `test_a_number_in_dicom_that_is_not_clear_is_named`.
