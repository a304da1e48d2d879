# LEAD-9. A restore lost a site's second withdrawal

State: fixed at level 2.

**Found by.** An independent check that followed up earlier leads.

**How it showed.** A site was withdrawn in the backup, admitted, taught an inverted class, and was withdrawn again. After the restore a student kept that class, with an AUROC of 0.01.

**Cause.** The site looked the same in the backup and the list, so the withdrawal marks stayed the backup's. A restore also withdrew before it appended, so appended classes got no mark.

**Fix.** The list carries the marks and the counts of exclusions, and the restore takes the higher of each. It appends first, also with an older list.

**Cost and limits.** A list from below level 2 has no marks. With one, admit such a site and withdraw it again.

**Test.** `TestASecondWithdrawalKeepsItsMarks` and `TestAListOfLevel1MarksAWithdrawalInAnAppendedClass`.
