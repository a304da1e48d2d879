# SEC-6. The archives' web server can exhaust a site agent's memory with one kilobyte

State: fixed.

**How it showed.** An answer of 979 bytes took over a gigabyte, as a 200 and as a 302.

**Cause.** It is [SITE-5](SITE-5-archives-fill-the-memory.md), found a second time.

**Fix.** See there.

**Test.** `test_a_small_answer_of_the_web_server_cannot_fill_the_memory`, in python/tests/test_agent_archives.py.

**An independent check** tried 4,000 mutated zip files and 174 odd answers, and found only the malformed redirect that SITE-14 describes.
