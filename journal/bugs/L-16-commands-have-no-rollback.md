# L-16. A training command's model cannot be rolled back

State: fixed.

**Found by** a reading of the journal and the known issues.

**How it showed.** `rollback` refused. With a site's credentials the command also had no hold.

**Cause.** The command writes its own files, of which the agent may know only some. A site's model must also be trained to stay fresh.

**Fix.** The model's files are kept as an archive before and after each training, in the same list as the learner's models (`trained.py`). A rollback tries them in their place, and undoes itself unless a function gives what it gave then.
So it never mixes two models unnoticed, which was the reason not to build it at first. A rollback that is killed is finished by the next turn. The archive has the model's generation, since a lost record made the model fresh in the first run of the tests.

`strength.judge` decides a command's holds too. There were three ways to act on one:

| option | verdict |
| --- | --- |
| Do not train, as a reader's command does | Sites that hold for each other all go stale, and none ever returns. Not built. |
| Leave the class's cells empty | A command that trains from scratch forgets the class. Not built. |
| **Give the labels that last taught the class** | Chosen. The model is dated by its round, as is one that was given no labels at all. |

**Cost.** Up to ten copies of the model on the disk, which give way when that is nearly full. A site's command also runs after each withdrawal of a teacher. Weights that the agent cannot find must be listed under `files`, or the rollback is refused; `status` says so after a training.

**Test.** `test_a_commands_model_can_be_rolled_back`, and those of `python/tests/test_agent_trained.py`, which has a property test.
