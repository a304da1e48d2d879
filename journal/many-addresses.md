# A flood from many addresses is found out, not outweighed

Each new connection has 5 s to show a token. An address whose connection shows none is suspect for about a minute, and suspect connections are the first to be closed when a port is full.

## The problem

Outside testing locked out new connections with 2,000 addresses that held three silent connections each. [The port closed connections of the costliest group](caller-limits.md), and one honest
handshake cost more than three silent connections. With 250 addresses that sent hellos, over 90% of 200 clinics behind one address were cut. (We did not repeat those two experiments in that form.)
And an IPv6 caller was known by its /64, so one /48 was 65,536 callers. It is now one.

No weighing of connections can mend the second case. Until they show their tokens, 200 clinics behind a carrier look worse than any one address of the flood. Only what happens next tells them apart.

## Options

Only the last was built. We rejected the others by reasoning.

| option | why not, or why |
| --- | --- |
| More memory | 7,500 handshakes need 360 MB by the estimates, and the next flood brings twice as many. |
| Close the oldest connection | A flood that replaces what is closed turns the port over in a third of a second, and a clinic needs a whole one. |
| Count each address's connections that ended without a token | The carrier's clinics are cut, which counts against them, so they are cut again. |
| Close those of the address that has been connected for longest without a token | That shares the port out in slices, and a handshake needs one unbroken second. |
| Prefer addresses that have shown a token | A node that has just started knows none. We use it only to divide the blame for a full port. |
| **Blame an address only for a trial that it was allowed to finish** | Being closed early counts against nobody, so the flood cannot make honest sites suspect from elsewhere. |

Three rules make sure that trials do finish while the port is full. A group's first connection is spared. Of equal groups, the newest gives way. And a trial runs on if the caller hangs up.
This adds one state and no timer: trials are judged whenever a connection changes. It replaced the list of idle connections, which are now simply suspect.

## Measured

`go test ./cmd/logitx -run 'TestNoCallerCanStopTheOthers$/many_addresses' -v` floods one node of three from 2,500 loopback addresses. Each holds three connections, or five silent ones, and replaces them as soon as
they are closed: 6,000 to 15,000 a second. Then 200 clinics behind one address and 20 with their own connect at once, each at 256 kbit/s and 600 ms with 0.5% loss. The node has seen none of those addresses.
One wave comes as the flood begins, and another 10 s later. Everything ran on six cores of a shared machine. "Before" is one run, and "after" is the worse of two.

| the flood's connections | before: clinics with no receipt in 15 s, in each wave | after: last receipt of the first wave, s | after: attempts cut in the second wave | after: peak memory, MB |
| --- | --- | --- | --- | --- |
| are silent | 220, 216 | 7.7 | 0 | 272 |
| send a hello | 194, 195 | 7.7 | 0 | 205 |
| send a hello, and hang up after 3 s | 194, 193 | 9.9 | 0 | 202 |
| finish the handshake | 191, 191 | 7.7 | 0 | 229 |
| send part of a request | 193, 189 | 8.7 | 0 | 242 |

Once, by hand, we put the silent flood on all three nodes and opened one Python site after another for a minute. Before, none of three had a receipt in 20 s. After, all 24 had one: within 0.3 s from new addresses,
and within 3.4 s over the satellite link. With a different flood on each node for 90 s, long enough for addresses to be forgiven and return, all 36 had one within 3.5 s. The old nodes also served
single sites under that mixture, in up to 6.7 s.

## What went wrong on the way

In the first run, one clinic of 1,100 in the first waves had no receipt in 15 s. We did not trace that clinic, but found a flaw that would explain it. A connection's cost rises when its request arrives,
so among equal handshakes the honest one became the costliest just before it showed its token. It was closed, and blamed for it. A unit test showed the closing. Now everything that an honest newcomer does weighs the same.

An independent reading found that the first version was too quick to suspect. It cut handshakes that took over 5 s during a flood, even at a carrier whose tokens the node had seen,
and one handshake that a client abandoned made a new carrier suspect. Known addresses are now exempt, and it takes two hang-ups. We kept one connection that stays open as enough,
since a flood of one silent connection at each address would otherwise take twice as long to be found out.

[docs/design/security.md](../docs/design/security.md#limits-on-strangers-and-on-sites) says what is left open. The IPv6 rule has only a unit test, since loopback has one IPv6 address.
