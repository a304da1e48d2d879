# LIB-10. A deleted exchange's labels were given under its successor's classes

State: fixed.

**Found by** an independent check of the Python library.

**How it showed.** `dataset(versions=...)` gave the old effusion as the new fracture.

**Cause.** Kept datasets knew only their cluster and the exchange's name.

**Fix.** Each row notes [what a saved thing was made for](../made-for.md).

**Test.** `test_a_deleted_exchanges_labels_are_not_given_as_its_successors`.
