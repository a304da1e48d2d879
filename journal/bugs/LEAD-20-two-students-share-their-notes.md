# LEAD-20. Two students with one source file share their notes

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** By a reading, each training replaced the other exchange's notes and deleted its labels, so that holds went by the wrong teachers.

**Cause.** A reader's notes lie beside the model's file.

**Fix.** Where two exchanges would share that folder, each uses `FILE.models/labels`, as a site's command does.

**Test.** `test_two_students_with_one_source_file_keep_their_notes_apart`.
