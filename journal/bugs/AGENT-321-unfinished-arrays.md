# AGENT-321. An unfinished copy of an ECG array got flags

State: narrowed.

**Found by** an independent check.

**How it showed.** Arrays of samples x leads that had only their first kilobyte got flags and no note.

**Cause.** The only test of an array looked for a broken row of an image, which a few leads do not have.

**Fix.** A model states how long a run of zeros ends its cases' arrays. A patient's array is in doubt if its run is longer by a fiftieth of a signal, or by a quarter of any other array.

**Test.** `test_an_array_that_ends_in_zeros_is_in_doubt_unless_the_cases_do`.

**Cost.** An array that is padded further than the cases gets no flags. Shorter runs pass, and the cases themselves are not checked in this way.
