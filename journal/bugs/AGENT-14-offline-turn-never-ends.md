# AGENT-14. Offline, an updated agent restarts its turn without end

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** `run --once` began its turn 1,766 times in 45 s.

**Cause.** The exchange's description was saved in two places, and offline the older was never brought up to date.

**Fix.** The client keeps one description.

**Test.** `test_an_offline_turn_ends_though_the_saved_description_is_older_than_the_cache`.
