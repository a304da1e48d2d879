# API-9. A lost upload of a fixed model comes back after those were forbidden

State: partly fixed.

**How it showed.** Found by an independent tester of the API. The tester suspected it, and a test then showed it: the upload was sent again as the client does, and was accepted.

**Cause.** A lost upload is sent again under the next revision, and only the model's own revision was known to be fixed.

**Fix.** An upload with the content of its slot's lost receipt is refused if that receipt's revision was a fixed model's.

**What stays open.** If the upload has been sent again and lost a second time before the ban, its receipt no longer has the model's revision, and it comes back.
Two earlier fixes covered that by guessing the model from the nearest revision below. Independent testers showed that each refused the lost upload of a learning model, at a site that chooses its own revisions, so both were taken back.
A mark in each receipt would mend it, at the price of a new format for every row. That has not been tried.

**Cost.** None.

**Test.** `TestALostUploadOfAFixedModelDoesNotComeBackOnceThoseAreForbidden` and `TestALostUploadUnderARevisionOfTheSitesOwnIsNotTakenForAnEarlierFixedModels`.
`TestAFixedModelsUploadThatWasLostTwiceDoesNotComeBackOnceThoseAreForbidden` is expected to fail.

**Tried on the real system.** An independent tester destroyed all payloads, and saw a fixed model's upload refused when it was sent again, and accepted once the ban was lifted. A later tester confirmed the present fix with consecutive revisions and with a jump.
