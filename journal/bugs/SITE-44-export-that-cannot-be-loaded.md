# SITE-44. An export that cannot be loaded for a moment is replaced unjudged

State: fixed.

**How it showed.** It was found by reading. If memory was short while a round loaded or ran the exported model, a worse head replaced it, and the classes that it carried over for absent sites were lost.

**Cause.** Every failure to load or run the file counted as "there is no file".

**Fix.** If the file fails and the agent has its heads, those are judged in its place, and the file is written again from whichever wins. That also mends a damaged file with no loss.
If the shortage lasts, the new file fails its trial, and the old one stays. After a change of backbone only the file has the model. The record now has a digest of its content:
a file that differs from it is damaged and is replaced, and with one that does not, the round fails and `status` says why.

**Cost.** Each round reads the export once more. An earlier backbone's export that is whole but can never be run or read again stops the rounds, and so new uploads, until somebody deletes it, as `status` tells them to.

**Test.** `test_an_export_that_cannot_be_tried_keeps_its_classes_and_is_still_judged`, `test_a_round_fails_if_an_earlier_backbones_export_cannot_be_tried` and `test_an_earlier_backbones_export_that_is_damaged_is_replaced`, in python/tests/test_agent_triage.py. The last one passed before too, and guards against a fix that blocks for ever.

**Attack.** An independent check saw the tests fail without the fix, except the last, and then damaged the exported file in two further ways. A file with zeroed weights still loaded and stayed in service while a teacher was away, and one damaged byte in the file's notes made the round fail with an unexpected error.
Both are fixed: a file that does not give the heads in its own notes is written again (`test_an_export_with_damaged_weights_is_mended_while_a_teacher_is_away`, `test_one_damaged_byte_in_the_notes_does_not_stop_the_rounds`).
