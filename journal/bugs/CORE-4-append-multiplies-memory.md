# CORE-4. Appending classes multiplied every node's memory

State: fixed.

**Found by** an independent check of the core.

**How it showed.** With 4,000 scored clinics, going from 2 classes to 174 took each node from 130 MB to 1,600 MB.

**Cause.** The append padded every site's validation predictions and samples, and did not thin them to their bound.

**Fix.** At level 2 it thins them first. What has been thinned before keeps a divisor of its items, [not always a lower one](CORE-11-thinned-to-one-item.md), since only that gives the items which the whole set would. For the same reason the inspector now compares only with peers whose predictions have the site's very items. At level 1 a node answers `needs_upgrade` to an append that would exceed the bound by over 32 MiB.

**Test.** `TestAppendedClassesKeepThePredictionsWithinTheirBound`.
