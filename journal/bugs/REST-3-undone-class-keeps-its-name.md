# REST-3. Clients kept the name of a class that a restore had undone

State: fixed.

**Found by** an independent check of restores. A reading of the code had suspected the same of uploads that are sent again (L-56).

**How it showed.** `fracture` was undone, and `hernia` appended. A model's `fracture` was published as `hernia`, and a reader called that column `fracture`.

**Cause.** A client renewed its description only if the count of appended things changed. An upload said only how many classes it had.

**Fix.** The description is renewed with each incarnation, and models and labels note their classes by name: see [what a saved thing was made for](../made-for.md). Receipts that were wrongly issued cannot be told from others; withdraw those sites, and admit them again.

**Test.** `python/tests/test_class_names.py`, and `python/tests/test_made_for.py`.
