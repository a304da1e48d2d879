# REST-8. `site add` confirmed a file whose uploads could never count

State: fixed.

**Found by.** An independent check of restores.

**How it showed.** An exchange was newer than the backup. The operator repeated `exchange create` and `site add`, and every upload got `wrong_exchange`.

**Cause.** `site add` kept the old file, which names the lost exchange's identity.

**Fix.** It refuses such a file, and says that the site needs a new one. With a list from level 2 the exchange keeps its identity, and the old files work.

**Test.** `TestAFileOfAnEarlierExchangeOfTheNameIsNotConfirmed` and `TestRestoresWithAListAndTheSitesUploadsGiveBackTheLostCluster`.
