# AGENT-64. A bad round stays held if its culprits joined with it

State: open.

**Found by** an independent check of the agent's fixes.

**How it showed.** Three new hospitals joined two, inverted one round, and left. The model stayed at an AUROC of 0.03, and `status` warned.

**Cause.** Earlier labels count against later ones only if they were about as strong. Otherwise two faulty hospitals could undo what three further ones had mended, once those were away.

**Fix.** None was tried. Withdraw the culprits, or use `rollback`.

**Test.** `test_a_bad_round_goes_though_its_culprits_joined_with_it`, which is expected to fail.
