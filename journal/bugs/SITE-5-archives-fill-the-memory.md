# SITE-5. The archives' web server can make every agent run out of memory

State: fixed.

**How it showed.** An answer of under 2 kB with `Content-Encoding: gzip, gzip` took the agent to 2.2 GB, and so did a redirect with a long body. A redirect could also lead to an address inside the clinic.

**Cause.** The HTTP client inflated answers without limit, read the bodies of redirects whole, and followed them anywhere.

**Fix.** The body is written to disk as it comes, and never inflated. Redirects are followed by hand, unread, and only on the same server. Cookies are dropped. A forged zip file could take memory too, so a listing is checked before it is read into memory, and the archive's directory may have 16 MB.

**Cost.** A server that hands over to another host, as some file services do, no longer works, and the message says so. Neither does one that compresses unasked.

**Test.** `test_an_answer_of_two_kilobytes_does_not_take_a_gigabyte_of_memory`, `test_the_body_of_a_redirect_is_not_kept_in_memory`, `test_a_redirect_is_followed_only_on_the_same_server` and `test_a_forged_archive_cannot_fill_the_memory`, in python/tests/test_agent_archives.py.

**An independent check** tried 4,000 mutated zip files and 174 odd answers, and found only the malformed redirect that SITE-14 describes.
