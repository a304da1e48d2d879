# STALL-15. A power cut beside a node with a full or hung disk stopped the cluster for good

State: fixed by [one rule of fitness](../who-leads.md). The tests below that were expected to fail now pass. The rest of this file describes the rules that it replaced.

**How it showed.** Found by an independent tester of the ledger. One node of three could not write its log, and a healthy follower came back from a power cut. There was no receipt in 25 s, in 9 runs of 9, until the leader was restarted. Nothing was lost.

**Cause.** The follower's ticket could not be committed, since that needed the bad disk. Its roll call completed, but lets it follow only a later term, and nothing began one: the bad node still answered the leader's heartbeats.

**Fix.** That of [STALL-14](STALL-14-leader-whose-majority-cannot-write.md). The leader steps down after 10 s, and may be elected again with the follower's vote. The fence is unchanged.

**Cost.** As there.

**Test.** `TestAPowerCutBesideANodeThatCannotWriteIsNoLastingOutage`. `TestAnswersResumeInTimeAfterAPowerCutBesideANodeThatCannotWrite` is expected to fail.
In one run of the tester's script, the longest gap after the follower's start was 11.9 s. Until the follower is back, two nodes of three have failed.

**Tried on the real system.** An independent tester saw both scenes recover by themselves, in 9.9 and 10.8 s.
