# L-6. Four more cases of a restore were suspected

State: probably fixed.

**Found by** the check that found [SITE-108](SITE-108-other-items-get-old-predictions.md). Its notes on the four were not kept.

A reading of the code then found four of that kind: [L-56](L-56-earlier-clients-after-a-restore.md), [L-57](L-57-pin-to-other-items-after-a-restore.md), [L-58](L-58-unpinned-shards-after-a-restore.md) and [L-59](L-59-refused-step-went-unnoticed.md). Their files have the fixes, the tests and what remains. We cannot show that they are the same four.
