# API-9. A lost upload of a fixed model comes back after those were forbidden

State: ended at level 3.

**How it showed.** Found by an independent tester of the API. The tester suspected it, and a test then showed it: the upload was sent again as the client does, and was accepted.

**Cause.** A lost upload is sent again under the next revision, and only the model's own revision was known to be fixed.

**Fix.** Each request says whether its model is fixed, that goes into the record, and the ledger decides. [The design](../generations-after-a-restore.md) has the reasons.
For a client that does not say, and at level 0, the ledger looks back by one receipt: an upload with the content of its slot's lost receipt is refused if that was a fixed model's. After a second loss the node searches the archive before it proposes the upload.
That misses a ban which is committed in between, in 4 runs of 4, and a node that has missed both losses does not search. So from level 2 the record says whether the node has searched, and the ledger answers `unavailable` where it should have. By the retry, that node knows. The lower levels are frozen.

Two earlier fixes guessed the model from the nearest revision below, and each refused the lost upload of a learning model.
The search was removed when the header came, and put back when an independent check showed that every twice-lost upload without the header then counted.

**Cost.** A byte for each upload in the ledger's record, from level 2 also for one that says nothing of its model.

**Test.** `internal/node/fixed_models_test.go`.

## Closing

What remained needed a program of 0.1 or 0.2, or a cluster below level 2. [Neither is served any more](../old-programs.md), and `test/compat/outdated_test.go` shows that.
