# KNOWN-B12. The Python client misses a restore whose history has a lower number

State: a limit.

**How it showed.** A cluster was restored on a machine whose clock was an hour ahead, and then from the same backup with a right clock. A site never looked up the receipt that the second restore had lost, and no longer took in the generation.

**Cause.** A history is numbered by the clock, and the spool took only a higher number for a new history.

**Fix.** Any change of the number is a new history, so every receipt is looked up again. The number in the credentials file may be older than the last answer. It is therefore heard only once, and only if it is not lower than the spool's.

**Cost.** A late answer from an earlier history makes the site look its receipts up twice. The spool has one more note, and older spools open as before.

**Test.** `test_a_site_notices_a_restore_whose_history_has_a_lower_number` and `test_credentials_from_a_history_with_a_higher_number_do_not_bring_it_back`, in python/tests/test_restore.py.

## The cluster's side

**Fix.** `logitx restore` and `logitx node override` note the history that they begin in `authority.json`, and refuse a clock that is not past the note. `restore` writes it into the file that it was given and into the one that it makes. The guide no longer says that no promise depends on the clock. The Go client keeps no receipts and no history, so it needed no change.

`restore` also refuses a clock that is behind the history of its list of revocations, which covers those that the nodes began (`TestARestoreRefusesAClockThatIsBehindTheHistoryOfItsList`).

What remains cannot be fixed. If the note is lost, a restore whose clock says T has the same backup, files and clock as a first restore at T, so it must choose alike, and no choice is above every history that it does not know of. A history that the nodes begin by themselves, at the first start after a restore or after a fork, is not in the note either. With a clock that is behind such a history, version numbers can fall, and sites are told by the change of the number.

**Cost.** `authority.json` and the request and answer of an override each have a new field.

**Test.** `TestARestoreRefusesAClockThatIsBehindAnEarlierRestore` and `TestAnOverrideIsNotedForLaterRestoresAndRefusesAClockThatIsBehind`.

**An independent check** read the fix for late answers, old credentials and old spools, and found nothing. The test fails with the fix taken out.

**What remains** is shown by `TestVersionsDoNotFallAfterARestoreBehindAHistoryThatWasNotNoted`, which was expected to fail.

## Closing

[No clock orders a backup](../clocks-and-backups.md), and a restore is numbered above every incarnation of which it has a record. No number can be above one of which none is left. `TestVersionsFallBehindAHistoryOfWhichNoRecordIsLeft` asserts that.
