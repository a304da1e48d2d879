# LIB-9. `version()` gave wrong labels if it could not save the news of an appended class

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** A single-label version of [0.08, 0.01, 0.01, 0.90] was given as [0.8, 0.1, 0.1].

**Cause.** The failure to save the description was suppressed. The parser then cut off the unknown class, and normalised the rest.

**Fix.** The description is taken in before it is saved. A read that cannot learn its classes raises, and the parser cuts nothing off.

**Test.** `test_a_reader_that_can_save_nothing_learns_of_an_appended_class`.
