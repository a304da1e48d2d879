# API-9. A lost upload of a fixed model comes back after those were forbidden

State: partly fixed. It stays open for a twice-lost upload that is on its way as the ban is made, or that reaches a node which has applied neither loss.

**How it showed.** Found by an independent tester of the API. The tester suspected it, and a test then showed it: the upload was sent again as the client does, and was accepted.

**Cause.** A lost upload is sent again under the next revision, and only the model's own revision was known to be fixed.

**Fix.** An upload with the content of its slot's lost receipt is refused if that receipt's revision was a fixed model's.

After a second loss the slot no longer has the model's revision. So before a node proposes an upload that has its slot's content under a higher revision, at a site that has lost uploads, it passes a read barrier.
If the receipt is lost and fixed models are forbidden, it follows the run of lost receipts with that content through the archive, and refuses if one of them was a fixed model's. A lookup gives the same answer.

Two earlier fixes guessed the model from the nearest revision below. Independent testers showed that each refused the lost upload of a learning model, at a site that chooses its own revisions, so both were taken back.

**What stays open.** The second check is made by the node that takes the upload, and not by the ledger. So it misses a ban that is committed between the check and the upload's record, as an independent tester of the fix showed in 4 runs of 4.
And a node that has applied none of the site's losses sees no reason to make it. Its record is void once it lags by 10 s, so both losses and the ban must fall within that time.
Only a mark in each receipt would close those two. It changes how entries are applied and every row, so every cluster would have to be set up anew and its backups would be refused, as in [API-11](API-11-old-log-under-new-rules.md). That is worse than what remains.

**Cost.** A batch that has such an upload waits for one read barrier. No format has changed.

**Test.** `TestALostUploadOfAFixedModelDoesNotComeBackOnceThoseAreForbidden` and `TestALostUploadUnderARevisionOfTheSitesOwnIsNotTakenForAnEarlierFixedModels` test the rules.
`TestAFixedModelsUploadThatWasLostTwiceDoesNotComeBackOnceThoseAreForbidden` has moved to package `node`, where the check is, and passes.
So do `TestALearningModelsUploadThatWasLostTwiceComesBackWhileFixedModelsAreForbidden` and `TestANodeThatHasMissedTheSecondLossAndTheBanRefusesAFixedModelsUpload`.
`TestANodeThatHasMissedBothLossesAndTheBanRefusesAFixedModelsUpload` and `TestATwiceLostUploadOfAFixedModelThatIsOnItsWayAtTheBanIsRefused` are expected to fail.

**Tried on the real system.** An independent tester destroyed all payloads, and saw a fixed model's upload refused when it was sent again, and accepted once the ban was lifted. A later tester confirmed the fix for one loss with consecutive revisions and with a jump.
A third saw uploads that were sent after the ban refused at every node, after one loss or two.
