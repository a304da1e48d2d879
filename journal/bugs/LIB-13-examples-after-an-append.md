# LIB-13. The example sites stopped once a class was appended

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** `sklearn_site.py` ended with a `ValueError` before it submitted anything.

**Cause.** Three examples took the consensus to have as many columns as their own labels.

**Fix.** They use their own columns, and so abstain from the rest.

**Test.** `test_site` and `test_a_private_site_reads_its_records_once` in `examples/tests/test_scripts.py`.
