# DATA-9. Earlier uploads were charged for classes that were appended later

State: fixed at level 2.

**Found by** an independent check of the data path.

**How it showed.** A site had used 116,600 bytes of 200,000. When two classes became four it was charged 216,800, and got `over_quota`.

**Cause.** The use was a count of payloads and rows, times the present size.

**Fix.** A site's use also adds up the appended classes of its receipts. A slot's weights give those, and a window's line now keeps them, in spare bits. For the archive, a profile notes its count of rows at each append. An exchange with no appended class has the same rows as before.

**Cost.** Four bytes of memory for each retained payload. An older model's upload that comes after the append is charged for all classes, since its receipt has them all. Payloads that are in a window at finalizing are charged for the first classes until it closes.

**Test.** `TestEachUploadAndRowIsChargedForTheClassesOfItsTime`. `TestEveryReaderAndSnapshotFollowsRandomChanges` compares the charges after each reload.
