# REST-5. Withdrawn uploads were live again after a restore with the list

State: fixed at level 2.

**Found by.** An independent check of restores.

**How it showed.** A site was withdrawn after the backup, and admitted again. After the restore its bad uploads were live, and the withdrawal marks were gone. Mutes and caps were lost too.

**Cause.** The list had only the present flag `withdrawn`.

**Fix.** As for [REST-1](REST-1-erased-uploads-count-again.md). The restore also ends those of the backup's uploads that the list names, and takes the list's marks, mutes, caps and quotas.

**Test.** `TestWithdrawnUploadsStayEndedAndTheirModelsLaterShardsCount` and `TestRestoresWithAListAndTheSitesUploadsGiveBackTheLostCluster`.
