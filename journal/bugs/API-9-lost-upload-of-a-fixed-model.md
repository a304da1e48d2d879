# API-9. A lost upload of a fixed model comes back after those were forbidden

State: fixed.

**How it showed.** Found by an independent tester of the API. The tester suspected it, and a test then showed it: the upload was sent again as the client does, and was accepted.

**Cause.** A lost upload is sent again under the next revision, and only the model's own revision was known to be fixed.

**Fix.** An upload with the content of its slot's lost receipt is judged as one of the nearest model at or below its revision, if it is no further above that than the slot has had receipts.
That bound came later: an independent tester showed that without it, a site that chose its own revisions was refused for a fixed model that it had declared long before.

**Cost.** None.

**Test.** `TestALostUploadOfAFixedModelDoesNotComeBackOnceThoseAreForbidden` and `TestALostUploadUnderARevisionOfTheSitesOwnIsNotTakenForAnEarlierFixedModels`.
