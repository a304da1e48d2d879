# Limits that cannot be turned against the sites

**The problem.** The public port faces the internet, and a region's clinics may sit behind one carrier's address. The usual limits
(lock an address out after some failures; refuse connections at a cap) would each let one stranger, or one revoked box
that keeps retrying, shut valid sites out. A token has 130 random bits, so guessing is not the threat. The cost is: a final
"no" needs a read barrier, since the token might have been enrolled a moment ago.

## Unknown tokens

The address is looked at only after the token has turned out to be unknown on this node, so a valid token never meets the limit.
What to do with the others was measured: one node, 5 s of bad tokens from 8 or 64 connections, each asking again as soon as it is
answered, while a site on the same address read every 20 ms. One run each, on a 32-core machine that was busy with other work.
The load was `TestLimits` with counters added. All figures are ours.

| | 8 connections: answers, node's CPU | 64: answers, node's CPU | the site's p99 at 64 |
| --- | --- | --- | --- |
| no limit | 10,750, 2.3 s | 59,968, 7.4 s | 16 ms |
| pace failures; past a second's debt, 429 at once (bcff0a8) | 207, 0.4 s | 79,891, 8.0 s | 20 ms |
| the same, and hold the 429 for a second | 207, 0.4 s | 339, 0.5 s | 3 ms |

The site was never refused. Our guess had been that the barrier was the cost, so that skipping it would be enough. It saved
nothing: barriers are batched, the cost is in HTTP and TLS, and a quick refusal only brings the next request sooner. So every answer is
held. Held answers are memory, hence at most 4,096; an attacker with more requests open than that, or one who does not wait for answers,
gets the middle row, and is a matter for a firewall.

A caller that fails slowly always gets its final 401, merely late. A revoked site must learn that it is revoked, and a 429 would
tell it to keep trying. The table of addresses has a fixed size, so that it cannot be grown from outside.

## Connections

Reasoned, not measured. A cap is needed, or the node has no file left for its disk. Refusing newcomers at the cap hands the node to
whoever holds connections open, and a cap for each address punishes the carrier's clinics. So at the cap the oldest connection that has shown no valid token is
closed. A stranger must then open a whole cap's worth of connections within one site's handshake to displace it. The first cut let a token
shield any number, which gave every enrolled site the same power; now one shields 16.

That bounded descriptors but not memory. [Limits on what one caller can hold](caller-limits.md) tells how we found out, and what replaced it.
[A flood from many addresses](many-addresses.md) needed more again.

## Fuzzing

`make fuzz-api` ran 10,658 requests as a site and as the administrator, with no 5xx and no undescribed answer. At first it could not send
uploads at all, and random bytes would have stopped at the first checksum, so it is taught to build frames and then damage them. The stricter test
of real answers against the description found two mistakes in the description: a reader is not told a digest, and the audit log's first line has no time.

## What counting costs

`go test ./internal/server/metrics -bench . -cpu 1,8`: 141 and 156 ns an upload, with no allocation. That is 0.4% of a core at 25,000 a
second, so every upload is timed and none is sampled.
