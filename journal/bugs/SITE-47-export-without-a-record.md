# SITE-47. Without its record, the agent lets any head replace the triage model

State: fixed.

**How it showed.** An independent check gave the credentials another name, and so the agent another folder. A head that had just been refused replaced a file of accuracy above 0.95 by one of accuracy 0. A damaged record also made a softmax lose a class whose teachers were away.

**Cause.** Only the agent's folder had the exported model's marks, its twin and the classes that it knows. With no marks, every head counted as no worse.

**Fix.** The exported file carries all that in its metadata. A file of an earlier release that has no marks anywhere is judged by its own loss on the held-out cases.

**Cost.** The file grows by twice the head's size, which is under 1 MB for usual backbones.

**Test.** `test_a_useless_head_does_not_replace_the_file_when_the_credentials_get_another_name` and `test_a_softmax_keeps_a_class_when_the_record_is_damaged`.

**Attack.** An independent check saw both tests fail without the fix, and then damaged the record of a clinic whose exchange had withdrawn a site before the clinic's first round. That old withdrawal counted as new, so a class whose teachers were away was lost in both kinds of exchange; one damaged byte in the file's notes also made the round fail.
Both are fixed: the file now notes the withdrawals too (`test_a_lost_record_does_not_make_an_old_withdrawal_new`).
