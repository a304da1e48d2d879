# TEST-103. A flood that hangs up kept clinics out for nearly as long as its test allows

State: narrowed. CI failed `TestNoCallerCanStopTheOthers` once, and did not keep which of its 37 floods had failed.

**Which flood.** The kept log has the last restart of the peers, and the node's end 87 s after the next flood began. Two floods of the monitoring port and five from many addresses fall into that time.
By the times here they take about 85 s if all pass, and about 87 s if a first wave of clinics uses up its 15 s. That fits, but does not rule out an earlier flood. So we printed every flood's margins, on eleven cores of a busy machine.

| what is limited | worst | limit |
| --- | --- | --- |
| the last receipt of the first wave, under "hellos that hang up" | 12.7 s | 15 s |
| the same under the other four floods from many addresses | 8.1 s | 15 s |
| failed attempts in a second wave | 0 | 0 |
| a node's memory | 316 MB | 400 MB |
| an honest answer, under the floods from one address | 1.6 s | 5 s |

**Cause of the thin margin.** It takes two hang-ups to make an address suspect, and each counted only when its trial of 5 s had ended.
A flood that hangs up after 3 s was therefore judged after 8 s, and its first suspect connections were those that it opened after 9 s. The slowest clinic needs 4.6 s once it is let in.

**Fix.** The first hang-up still counts only when its trial ends, which gives a carrier's other sites the time to show a token. A later one counts at once, so that flood is found out after 6 s.

| version | the last receipt of the first wave, s |
| --- | --- |
| before | 12.0, 12.7, 11.6 |
| after | 9.3, 8.3, 11.3, 10.7, 9.5, 9.5 |

No run failed here, before or after. A flood that hangs up just before its trial ends still lasts for two trials.

**Test.** `TestASecondHangUpCountsAtOnceButOnlyAfterAWholeTrial`. The floods' own limits are unchanged. `make test` now ends with each failing subtest and its assertion, so another failure will name its flood.

**On fewer cores.** On four cores that other work shared, the last receipt of the first wave came after 9.9 s in one run. So the wait follows the trial's timers and the clinics' link, and hardly the host's speed.
