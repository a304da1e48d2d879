# SITE-11. Two exchanges write their triage models to the same file

State: fixed.

**How it showed.** Two exchanges used the learner, and neither named `export`. `status` said of each that its model was in `triage.onnx`, where only the second was.

**Cause.** The settings were checked only for a repeated credentials file.

**Fix.** Settings are refused if an export is another export, or any other file that they name, or if two exchanges share a `reference` folder. An exported file also states its exchange, and is never overwritten for another, which covers two agents with settings of their own.

**Cost.** Settings that share a `reference` folder must be changed, even if both exchanges have the same items. The exported file's metadata has one more entry.

**Test.** `test_two_exchanges_do_not_export_to_one_file`, in python/tests/test_agent_triage.py.

**An independent check** read the fix, and found nothing.

**Attack.** An independent check named one export through symbolic links, `..` and an absolute path, which were all refused, and started two agents on one file at once, of which one reported the clash. It found that a clinic's own model with the name `triage.onnx` was overwritten without a word. That is fixed as [SITE-52](SITE-52-foreign-model-overwritten.md).
