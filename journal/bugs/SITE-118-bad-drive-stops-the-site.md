# SITE-118. Bad blocks in one archive stop the whole site

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** Every turn ended with "Input/output error", though there was a URL.

**Cause.** A failed read was passed on like a failed write.

**Fix.** It counts as damage to that archive.

**Test.** `test_an_archive_that_cannot_be_read_stops_no_other`.
