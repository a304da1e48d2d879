# REST-313 to REST-317. The folder's mark locked users out, or was forgotten

State: fixed, but for REST-316.

**Found by** an independent check of the fixes of FILE-203, REST-211 and REST-312.

| id | how it showed | cause | fix |
| --- | --- | --- | --- |
| REST-313 | One backup by root stopped the job and the timer. | The marks could be read only by their writer. | Everybody can read them. |
| REST-314 | A part of one chain, copied alone, replayed with success. | A single chain was excused `confirmed.json`. | It needs the file, or `--allow-missing`. |
| REST-315 | With the credentials on the backup's volume, a job began anew in the bare mount point. | The missing copy of the mark was taken for the operator's leave. | That counts only while its directory is the same. |
| REST-317 | Two restarts of the job locked out `backup --keep`. | A renewal kept only one earlier mark. | A mark is a lasting id and a count. |

**Still open.** `chain.json` has no checksum. If damage changes its authority or its history, the job ends at each new chain, and confirms nothing more (REST-316). Its message now says to move that chain out.

**Tests.** The three of `internal/cli/backup/place_test.go`, and `TestAChainThatWasCopiedAloneIsNotTakenForWhole`. `TestADamagedHeadOfAnOldChainDoesNotEndTheFollower` is expected to fail.

A further check found that a job whose credentials' folder has been replaced needs a restart to forget its mark (CORE-332). The message now says to stop the job first.
