# L-45. A re-imaged box's new model yields to its older work

State: open.

**Found by** a reading of the fix of KNOWN-B11.

**How it showed.** A box loses its spool, and makes a model before it connects. On a shard where the site has an upload of a later generation than its credentials name, the new one gets `superseded`.

**Cause.** Offline, the box dates the model by its credentials. To the cluster it looks like an unsent model of an old image, which must not replace later work.

**Fix.** None was built. Connect the box before it makes a model.

**Test.** `test_a_reimaged_boxs_offline_model_replaces_its_older_work`, which is expected to fail.
