# STALL-4. A follower whose large packets did not reach the leader kept its sites for 2.5 s or more

State: fixed.

**How it showed.** Seed 220106606 failed 3 runs of 8, with gaps of up to 3.2 s.

**Cause.** The follower's proposals were lost, but its read barriers got through. So it answered a site's lookup, and the site took it for busy and waited 1.5 s more.
It was not called slow, since a majority of its links were good.

**Fix.** Such a follower gives the advice `Logitx-Slow`, provided that a majority does reach the leader. Both clients already follow that advice. It changes no election.

**Cost.** The probes carry one more flag.

**Test.** `TestAFollowerWhoseLargePacketsMissTheLeaderIsNoWorseThanAFrozenOne`, and the seed.
