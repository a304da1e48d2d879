# AGENT-326. An ECG with one flat lead got flags

State: fixed.

**Found by** an independent check.

**How it showed.** With one electrode off, the flags missed most of one finding, and the rows had no note.

**Cause.** Only a record whose leads were all flat counted as blank.

**Fix.** A model states which leads are flat in more than a fifth of its measured cases. Any other flat lead that is used puts a record or an array in doubt.

**Test.** `test_a_flat_lead_is_in_doubt_unless_the_cases_have_it_too`.

**Cost.** A patient's record is read once more. A limb lead that is computed from a flat one is not itself flat, and passes.
