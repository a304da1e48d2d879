# REST-201. `exchange lost` stopped all receipts after a restore

State: fixed.

**How it showed.** In an independent check with 2.5 million lost uploads, a site of another exchange waited 8 s for a receipt, and the command took gigabytes.

**Cause.** The node built the whole list under the state's lock. The client asked all nodes after a second, so they stalled together.

**Fix.** The node copies one site's rows at a time, and sends each before it takes the next. The answer is the same JSON, so the route needs no pages. The command asks one node, and prints as it reads. If the answer breaks off, it begins again and passes over the sites that it has printed.

**Test.** `TestReceiptsAreGivenWhileTheLostUploadsAreListed` and `TestAListOfLostUploadsThatBreaksOffGivesEachSiteOnceAndWhole`. Both call functions that the fix brought; the wait on the old code needs the full size.

**Figures.** With 2.5 million lost uploads, and three nodes and the command on three cores, the longest wait for a receipt is now 0.2 to 0.5 s. The command takes 26 s and 100 MB.

**Cost.** The list is no longer of one instant. A table of over 100,000 rows is aligned in stretches.
