# REST-14. Erased uploads counted when their site was admitted after the restore

State: a limit, with no log backup.

**Found by.** An independent check of the fixes to restores.

**How it showed.** The withdrawal came from an older list, a correction by hand, or a repeated command. At a later `--undo` the site sent its erased uploads again, and they got receipts.

**Cause.** Such a withdrawal cannot name the uploads that the restore has undone. To the cluster they look like uploads that never had a receipt, which should count after `--undo`.

**Fix.** A withdrawal after a restore ends every receipt of an earlier incarnation. The present client [names its old receipts](OPS-26-erased-uploads-return-if-the-site-was-quicker.md). Those of 0.1 and 0.2 do not, but they have each model numbered before they send it. So the ledger notes a site's first revision since the restore, and refuses their uploads below it.

**Cost and limits.** With such a client, that includes shards of those models which had never been sent. Their requests are the same as those of the erased ones. The client is known by its `User-Agent`; any other must send `Logitx-Replaces`.

**Test.** `test_a_withdrawal_after_a_restore_ends_the_uploads_that_were_undone`.
`test_an_earlier_clients_erased_upload_stays_out_once_it_is_admitted` runs the client of release 0.2.
`TestAWithdrawalAfterARestoreSparesTheUnsentShardsOfAnEarlierClient` and `TestAnErasedUploadStaysOutThoughItsClientNamesNoReceipt` show the limits, and were expected to fail.

## Closing

A replayed log backup has the missing fact. Without one this is a limit: a restore undoes what came after the end of what it is given. `TestAnUndoneReceiptIsErasedOnlyIfItsClientNamesIt` asserts it.
