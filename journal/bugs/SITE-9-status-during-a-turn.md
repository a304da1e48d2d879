# SITE-9. `status` says "all is well" during a turn, even with a stale model

State: fixed.

**How it showed.** A site whose long training failed every time looked well nearly always. With a training that hung, the model was still said to be one generation old ten generations later.

**Cause.** Each turn began by erasing the problems, and the model's age was judged only just before uploading.

**Fix.** A turn's problems and warnings stand until the next has ended. During long work the agent asks for the generation of every exchange every five minutes, and judges each model's age. `status` also reports an exchange with which a running agent has got nowhere for a day. A training that hangs still holds up the other exchanges, since the agent cannot tell it from a long one, but that is now reported.

**Cost.** A problem that has been mended is shown, as one of the last turn, until a turn ends. The record has more fields, and older records load as before.

**Test.** `test_status_says_that_the_model_is_stale_also_while_the_training_runs` and `test_models_that_go_stale_while_a_training_hangs_are_reported`, in python/tests/test_agent_status.py.

**An independent check** found that the end of a long training judged the age again by the generation from before it, and so erased the problem. The turn now has one generation, which is brought up to date during and after long work (`test_a_model_that_went_stale_during_a_training_is_still_stale_when_it_ends`).
It also found that a refused question was repeated every few seconds, which it no longer is.
