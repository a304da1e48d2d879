# AGENT-67. A command's held softmax mixed two rounds

State: fixed.

**Found by** an independent check of the agent and the client.

**How it showed.** In a single-label exchange, the rows that a command got summed to between 0.87 and 1.52.

**Cause.** A site's command was always held class by class.

**Fix.** It gets the earlier round whole.

**Test.** `test_a_command_is_given_a_held_softmax_whole`.
