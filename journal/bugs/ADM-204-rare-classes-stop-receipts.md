# ADM-204. Rare classes made each scrape stop all receipts

State: fixed.

**Found by** an independent check.

**How it showed.** With 900 rare classes and 100 hospitals, a scrape, a status or a new validation set held up the receipts of every exchange for 8 s or more.

**Cause.** Each hospital's predictions, a megabyte, had their checksum tested once for every rare class, under the state's lock. A fit did the same to the predictions that it compared a doubtful column with.

**Fix.** Each site has a summary of its predictions in memory, with a sum for each class and a checksum of its own. Reports and the replacement of a set read only that. A fit tests each other site's predictions once.

**Cost.** Four bytes for each site and class, and one pass over the values when a score is applied or loaded.

**Test.** `TestRareClassesMakeNeitherTheFiguresNorANewSetReadThePredictions` and `TestOneFitTestsEachOpinionOnce`.
