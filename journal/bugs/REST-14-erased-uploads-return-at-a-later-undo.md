# REST-14. Erased uploads counted when their site was admitted after the restore

State: fixed at level 2.

**Found by.** An independent check of the fixes to restores.

**How it showed.** The withdrawal came from an older list, a correction by hand, or a repeated command. At a later `--undo` the site sent its erased uploads again, and they got receipts.

**Cause.** Such a withdrawal cannot name the uploads that the restore has undone. To the cluster they look like uploads that never had a receipt, which should count after `--undo`.

**Fix.** A withdrawal after a restore ends every receipt of an earlier incarnation. The site's status says so in `withdrawn_below_version`, and the client drops those uploads.

**Cost and limits.** Clients of earlier releases still send them, unless the list has the withdrawal in its record.

**Test.** `test_a_withdrawal_after_a_restore_ends_the_uploads_that_were_undone`.
What remains with the client of release 0.2 is shown by `test_an_earlier_clients_erased_upload_stays_out_once_it_is_admitted`, which is expected to fail.
