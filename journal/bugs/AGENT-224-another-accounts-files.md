# AGENT-224. An approval by another account stopped the agent and `predict`

State: fixed.

**Found by** an independent check.

**How it showed.** After an administrator's approval, the clinic's account could not read its own list of models.

**Cause.** New files belong to whoever writes them, and are private.

**Fix.** Every command that changes the site's files refuses another account, and names `sudo -u`. Changing the owner of each new file would have had to be remembered in every writer.

**Test.** `test_another_account_changes_nothing`.

**Cost.** `sudo logitx-site approve` needs `-u ACCOUNT`.
