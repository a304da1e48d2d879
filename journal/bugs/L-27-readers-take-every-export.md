# L-27. Three readers can take all of a node's exports

State: fixed.

**Found by** a reading of the page on security.

**How it showed.** While three readers have an export each, the operator's is refused. Nor are a participant's requests and bytes limited.

**Cause.** A node has three places for exports, and keeps none for the operator. Tokens have no budgets.

**Fix.** An administrator who has no export gets one beyond the three, and may be slow beside two slow readers. Readers keep all their places.

A node serves 64 requests of one token at a time. Further ones wait for those, and after 2 s are told to ask again, as reads are that get no permit. A request that sends nothing for a second gives up its turn, so dead connections hold nobody up.
The scheduler's permits could not do this, since they cover only the making of lists and labels. A budget of requests or bytes a second was rejected: any figure would slow an honest student on a larger machine, and protect nobody on a smaller one.

One token called a node on 800 connections, beside another on 8. These are single runs, on six shared cores.

| route | the small token's answers a second, before and after | the large token's answers | its refusals |
| --- | --- | --- | --- |
| the generation | 512; 1,193 | 24,121; 9,589 | 0; 0 |
| eight shards' labels | 481; 580 | 1,224; 1,885 | 2,093; 0 |

**Cost.** Over 64 connections to one node gain a token nothing, as the first row shows.

**What remains.** Totals are not limited. An answer that fits in its socket's buffer, 128 KiB, ends its turn at once. So on a full link, the share of such answers is bounded only by the port's limit on connections, until receipts are late and tokens are given equal shares.

**Tests.** `TestReadersLeaveTheOperatorAPlaceForAnExport`, `TestSlowReadersLeaveASlowOperatorItsExport`, `TestMoreConnectionsGainATokenNoMoreOfALink`, `TestARequestBehindItsTokensLongAnswersIsRefusedInTime` and `TestDeadConnectionsDoNotKeepTheirTokenWaiting`.
`TestMoreConnectionsGainATokenNoMoreOfALinkForSmallAnswers` is expected to fail: on its model of a link, one connection gets 24 pieces where 900 get about 20,900.

**An attempt at the small answers** kept a request's turn until its socket had nothing unacknowledged, which it polled every 10 ms for up to a second. One token fetched answers of 14 kB on 600 connections, and another on 8, for 12 s over a real link of 40 Mbit/s. These are single runs.

| the link's queue | the small token's answers, without and with | the large token's |
| --- | --- | --- |
| 0.1 s | 64; 502 | 3,610; 3,322 |
| 1 s | 49; 475 | 3,585; 3,344 |

So that works. With 24 connections on a free link, it gave about 5% fewer answers. It was left out because it is unfinished, and lies on the path of every read.
A connection's next request must end its last turn, or a quick client could hold many turns on each. And it has not been run with the floods, or on a long path, where each turn would last a round trip.

## Closing

That attempt is now finished. A turn lasts until its answer has been acknowledged, or for a second. The sockets are asked only once a token's turns have run out, so a token with at most 64 connections never waits, on a path of any length.
A connection that asks again before its last answer has arrived keeps its one turn. Had that request ended the turn, a client could have freed its turns by sending requests ahead.

One token fetched answers of 14 kB for 12 s on 8 connections, beside another on more. The node and both shared four cores.

| the link | the other token's connections | the small token's answers, before and after | the other's |
| --- | --- | --- | --- |
| 40 Mbit/s, with a queue of 0.1 s; one run | 600 | 56; 572 | 3,396; 3,064, and 60 refusals |
| free; one run, against an earlier build | 600 | 7,022; 6,939 | 62,516; 55,731 |
| free; the medians of three alternating runs | 24 | 13,695; 13,575 | 40,771; 40,513 |

`TestMoreConnectionsGainATokenNoMoreOfALinkForSmallAnswers` passes. Totals are still not limited, for the reason above.
