# SITE-48. A crash just after an export parts the file from its heads

State: fixed.

**How it showed.** An independent check put the agent's folder back as a crash after the export would leave it. No class was renewed again, and a later withdrawal forced in a head that had failed its test. By reading, it also found that a kill during the export leaves a file as large as the backbone for ever.

**Cause.** The file and its heads were written one after the other, and heads that the file does not give are dropped.

**Fix.** The heads are in the file ([SITE-47](SITE-47-export-without-a-record.md)). Unfinished exports have a name of their own, and the next export deletes them. A model that is forced in is now also a warning, and so is logged.

**Test.** `test_a_crash_just_after_a_class_is_renewed_does_not_freeze_it` and `test_what_a_killed_export_left_is_deleted`.

**Attack.** An independent check read the fix, and saw both tests fail without it and pass with it. It found no fault, but killed no running agent.
