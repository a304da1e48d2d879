# SITE-21. A site that is admitted again says that all is well, and is in no shard

State: fixed.

**How it showed.** After `site withdraw` and `--undo`, the agent reported a receipt for every shard, while every list was empty.

**Cause.** It went on with a pass whose receipts had been withdrawn.

**Fix.** The pass is forgotten when the agent hears of a withdrawal. In case it was away throughout, each turn also asks for the fate of the pass's first receipt.

**Cost.** One more small request in each turn.

**Test.** `test_a_site_that_is_admitted_again_uploads_again`, in python/tests/test_agent_status.py.

**An independent check** found that, with zones, the first upload of a pass could get its receipt after the others had been withdrawn. The agent now asks about the receipt that came first, and one more at random, which is a second request (`test_a_withdrawal_is_noticed_though_the_first_upload_got_its_receipt_after_it`).
