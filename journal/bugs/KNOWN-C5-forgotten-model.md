# KNOWN-C5. A live upload was told `superseded` after 1,024 raised models

State: fixed.

**How it showed.** A site's spool was wiped 1,024 times, and then put back from an image from before that. The image's upload, which was live, was told `superseded`.

**Cause.** The cluster remembers the last 1,024 models that it gave a higher revision. It left a forgotten one at the revision that it asked for, which its own earlier upload then superseded.

**Fix.** The answer to `POST X/models` says `forgotten` of a model that may have been given another revision. For such a model the Python client reports `superseded` and `stale` as `too_old`, which denies nothing.
With a bounded memory the cluster cannot tell a forgotten model from a new one with as low a revision and generation, so new work can get that answer too. Nothing that was confirmed is lost by it.

**Cost.** The answer has a new field, and the spool a new column.

**Test.** `test_a_model_that_has_a_receipt_is_not_refused_after_a_thousand_raised_ones`.

An independent check read the fix and found nothing.
