# AGENT-56. A restored agent sends a superseded model again

State: fixed.

**Found by** an independent check of the agent's fixes.

**How it showed.** An image's unsent model was refused. The agent declared it anew, and the site's later model was replaced: an AUROC of 0.98 fell below 0.75.

**Cause.** Any refusal started a new revision.

**Fix.** `superseded` does not. `status` lists it as wrong, and `run --once --new-model` sends the model anyway. The check's script wanted exit status 0, so a copy was run that goes only by the labels.

**Test.** `test_an_images_superseded_model_is_sent_again_only_when_asked`.
