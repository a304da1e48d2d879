# SITE-15. An oversized or forged archive is taken for a full disk, and the site drops shards

State: fixed.

**How it showed.** One header that claimed 900 TB made the site give up the shard that it lacked, and say that all was well. A zip file that claimed a huge member was kept, so its shard was still missing once the server was honest.

**Cause.** The sizes that the server claimed were believed.

**Fix.** An archive is measured against a shard that the site already holds. One that is far larger is damage, and so is one of an unusual size that does not fit. It is deleted and reported, and the other shards go on. A member's size counts only once its digest has been checked. Unfinished downloads are deleted before the site concludes that it has no room. Until the first shard is here, the only bound is half of the room.

**Cost.** Each item is unpacked twice. A shard that is really above 200 MB and 20 times the size of the first must come on a drive.

**Test.** `test_a_server_that_claims_a_huge_archive_is_not_taken_for_a_full_disk`, `test_an_endless_archive_is_cut_off` and `test_one_forged_archive_does_not_keep_its_shard_away_once_the_server_is_honest`, in python/tests/test_agent_archives.py.

**An independent check** tried 4,000 mutated zip files and 174 odd answers, and found only the malformed redirect that SITE-14 describes.
