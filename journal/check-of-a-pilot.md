# A check of a pilot

An independent check ran [the pilot's guide](../docs/guides/pilot.md), and then combined the clinics' features with the operator's changes. It used the unchanged programs of 512acecb3 as separate processes, with three nodes and made-up patients. The rerun of the slow link and of the restore also had some of the fixes below.

It found no wrong score, no wrong teacher, no features of other items, and no leak.

## What it found

| find | outcome |
| --- | --- |
| After a rollback, the model's only hospital was withdrawn. `card` said so, but `status` said only what it had said before. | `status` now warns. The operator is still not told, since a person at the site chose that model. |
| The refusal of features read "another backbone than FILE, whose SHA-256 begins…", and gave the operator's digest. | It gives both digests, and says which is which. |
| The guide lacked the form of a label's path, the pattern for DICOM, and what to do with a last shard that is not full. It misplaced one line of output, and its `kill %1` could end another job. | The guide is rewritten there. Its commands ran as they stood, in 40 s after the build. |
| A cluster was opened after a restore, and an undone append was not repeated. The clinic stopped, and called the operator's sound `index.zip` "damaged, or not of this exchange". | The message now names that cause, which a new site also meets between `pack` and `pin`. The clinic still stops until the operator [repeats the append](../docs/guides/backups.md#what-to-repeat). |

## What it ran

At each step of the first three rows it scored 600 or 1,500 new films. It compared the probabilities with ONNX Runtime's, the flags with the card's thresholds, and the card's receipts with the versions that a reader was given.

| scene | result |
| --- | --- |
| Three rollbacks, a withdrawal, a higher sensitivity, an appended class and shard, a new validation set, and an approval | The probabilities were within 0.000001, and all flags and receipts matched. No site fetched an image. |
| A restore, after which other items took the names of an undone shard and validation set | The same. The new shard's labels fitted its new items, with a correlation of 0.998. An earlier model's card kept its undone receipts. |
| A running agent with approval, behind 256 kbit/s and 600 ms, cut for 4 s of every 14. A node was killed, a teacher withdrawn, a shard appended and the set replaced | The same. The first receipts took 37 and 52 s. The site list and all three nodes' metrics showed `approval`, and the list cleared after one. A watched folder took up the new model. |
| 25 requests each with a site's token and a reader's, and a search of the sites' folders, the archives and the nodes' files | No group's name reached a site, and no name of a site's file reached a node. |
| One film in 7 forms of PNG and DICOM, and one record in 4 forms of WFDB | Exact copies gave the model's own probabilities, and 12-bit or resampled ones were within 0.006. Two films with 12 bits in 16 got errors, as did 8 blank, cut or unfit files. |
| Features of another backbone, a change to that backbone, and a rollback across it | They were refused until the site had that backbone. The older model kept its thresholds of 90% after a change to 80%, and its rows said 90%. |
| 15 validation sets with 38 to 256 cases of a class, and 10,000 new patients, at 90% | All 30 thresholds reached it. They found 90.8% to 99.3% of the cases. On samples of about 450 cases, two other models found 88.9% and 89.1%, which is within the sampling error. |
| `predict` of one image, from its start, on a busy machine | 0.7 to 1.2 s, with a tiny backbone. |
| The wheel, and the amd64 bundle for Python 3.11, outside the checkout | The wheel ran the scene with records, on packages that were already installed. The bundle was installed with no network, and scored PNG, DICOM and WFDB files. |

**Not tried:** the arm64 bundle and other Pythons, a real backbone or real images, single-label exchanges, audits and mutes, zones, a restore from the log, a site's own model or command, the dashboard, and `make demo`. The figures of `--by`, `--sites` and `--triage` were read, but not computed again.
