# TEST-102. Two threads added the DICOM decoder together, and good files counted as unreadable

State: fixed. Found by CI, in which `test_the_clinics_guide_leads_to_a_receipt` failed once.

**How it showed.** `logitx-site run --once` exited with 1. CI did not keep the message, so this cause is inferred: it gives that symptom, and of the agent's tests few others read DICOM cases on two threads.

**Cause.** The agent adds a decoder to pydicom when it reads its first DICOM file. `functools.cache` was to make that happen once, but it does not keep a second thread out while the first is at work.
Both threads wait for the import of pydicom, so they arrive together. pydicom refuses a second decoder of the same name, and the file counted as unreadable.
If the first thread had lost its core, the second went on to fail every file that was queued. Over a tenth of the cases ends the turn.

**Measured.** Two threads read 20 files in a new process, with five such processes on three cores. A busy wait under a lock stood in for the import.

| version | runs | one file was left out | 19 files were left out |
| --- | --- | --- | --- |
| before | 864 | 18 | 4 |
| after | 822 | 0 | 0 |

Thirteen runs of the test itself all passed, one of them with the name that the exchange had in CI.

**Fix.** `once` holds a lock while a package is set up. Pillow loads its formats on demand, and by our reading can overlook one that another thread is loading, so they are now loaded in the same way. That costs 0.06 s for a process. We did not reproduce the fault with Pillow.

**Test.** `test_threads_that_read_their_first_dicom_files_together_add_the_decoder_once`.
