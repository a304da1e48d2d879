# SITE-116. `check` beside a running agent spoils its download

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** The agent's turn ended with "No such file".

**Cause.** Both wrote and deleted one file.

**Fix.** `check` fetches nothing while an agent runs. An agent that starts in the middle of a check can still lose one turn so.

**Test.** `test_check_fetches_nothing_beside_an_agent_or_beyond_the_months_data`.
