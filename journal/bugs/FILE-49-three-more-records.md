# FILE-49. Three more kinds of record were misread

State: fixed.

**Found by** an independent check of clinics' files.

**How it showed.** The lead `aVR-` was read as aVR. On Python 3.10, a rate of `5.000000e+02` was read as 5 Hz. A signal file that ended in zeros passed, against its checksum.

**Cause.** Only a leading minus counted. That Python's wfdb reads the first digits of a rate, and no wfdb tests checksums.

**Fix.** A trailing minus counts too, and a rate must be what its whole field says. A record is refused if a file has a block or a last tenth of zeros and a checksum disagrees. A wrong checksum alone is not enough, since writers often get it wrong.

**Test.** `test_an_inverted_lead_gets_the_sign_that_is_asked_for`, `test_a_rate_is_never_read_in_part` and `test_a_signal_may_end_in_zeros_or_have_a_wrong_checksum_but_not_both`.
