# FILE-125. A case in a cut last row counted as having no finding

State: fixed.

**Found by** an independent check of files.

**How it showed.** `cases.csv` ended in `c.png,3`, and that case got no label.

**Cause.** A short row was filled with empty cells, wherever it stood.

**Fix.** A last row with no line end is refused if it has fewer cells than the headings and than every other row. A cut just after a separator, or between two findings, cannot be told from a whole row.

**Test.** The cases `cut short` in `python/tests/test_agent_cases.py`.
