# OPS-30. A second restore withdrew uploads that nobody had withdrawn

State: fixed at level 2.

**Found by.** An independent check of the operator's tools.

**How it showed.** A site had been withdrawn and admitted before a backup from level 1. After two restores, each with the newest list, its later uploads in that backup had ended as `withdrawn`.

**Cause.** The merge took any difference between two sets of withdrawn uploads for a later withdrawal, even if the list had fewer. It logged one, and the next list read that line as an act.

**Fix.** Only uploads that the backup's set lacks count as a later withdrawal.

**Test.** `TestASecondRestoreRepeatsNoWithdrawalThatTheBackupHas`.
