# SITE-12. A backbone that is replaced during a round is exported with the old backbone's head

State: fixed.

**How it showed.** The exported model had an accuracy of 0.55, while `status` reported an AUROC of 1. It stayed through later rounds.

**Cause.** The export read the backbone's file again, and nothing ever ran the result.

**Fix.** If the file has changed since it was loaded, the turn starts again with the new one. Every export is also loaded and run on held-out cases, and replaces the last only if it gives what its head gives. Each round puts the file that is already there to the same trial, so one that an earlier release got wrong is replaced.

**Cost.** Each round loads the backbone up to twice more, which takes memory, and runs it on up to 64 cases. In one run of `python -m lab.agent_cost`, beside other work, the first turn took 225 MB where it had taken 212, and a later round 17 s where it had taken 11. A site whose export fails its trial uploads nothing in that turn.

**Test.** `test_a_backbone_that_is_replaced_during_a_turn_is_not_exported_with_the_old_ones_head`, `test_an_export_that_differs_from_its_head_does_not_replace_the_last` and `test_an_exported_file_that_is_not_the_kept_model_is_mended`, in python/tests/test_agent_triage.py.

**An independent check** found nothing. The first test passes with either the look at the file or the trial alone, and the others fail without the trial.

**Attack.** An independent check rewrote the backbone in place during a turn with its time kept, did the same to its external weights, changed it and put it back, killed the agent just after the export and just after the heads were saved, and tried a backbone of IR version 3 and one with half-precision features. The exported model had an accuracy above 0.95 every time.
