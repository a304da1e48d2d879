# AGENT-19. Failed handshakes do not count towards `data`

State: fixed.

**Found by** an independent check of the site agent.

**How it showed.** 16 kB passed, and the agent counted 0.

**Cause.** A handshake was counted after its success.

**Fix.** It is counted before.

**Test.** `test_a_failed_handshake_counts_as_data`.
