# OUT-8. A rebooted node becomes sound seconds late beside a peer with a narrow link

State: open.

**How it showed.** In the fifth check, one node of five had 1 Mbit/s, and another took 5.9 s to become sound after a reboot. The others served meanwhile.

**Cause.** Probably that of [OUT-6](README.md): the node asks every peer for payloads that all have dropped, and a narrow peer answers late without being silent.

**Fix.** None has been tried.

**Test.** `TestOpenStallOfANodeThatReturnsBesideANarrowLink` stages it, and may fail. The scene is `claims-narrow` in the black-box check.
