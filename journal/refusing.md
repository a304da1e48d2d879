# A refusal has to get through

HTTP/2 was still served when this was written. [It no longer is.](caller-limits.md#only-http11)

## The problem

P4 gives a cut-off node 5 s to refuse. The [independent check](independent-check.md) of 4db530c saw 80 uploads take longer, some over 8 s,
although the node had stopped serving long before. All figures here are our own, from three 8-core VMs and a fourth that runs the check's load
(30,000 uploads of 7 kB offered a second, half of the sites on HTTP/2, each refusal retried at the next node).

**Our guess was wrong.** A refusal closes an HTTP/1.1 connection, so we blamed the queue for TLS handshakes. To see, we held the cluster without a majority
for 20 s and watched the kernels. The node used 0.3 of a core, had 160 handshakes a second, and answered a fifth machine within 0.1 s every time.
But the senders' link lost a fifth of its bytes, and 100 of 480 attempts to connect each second were sent again. It was full of **bodies that had already been
refused**: the node read up to 8 MiB of each, so that a client which reads only after it has sent would see its answer. Refusals waited behind them for TCP's timeouts.

The VMs' network is easier to flood than most. But a hospital's uplink is narrower, and the retries at the other nodes need it too.

## Requests that are refused whole

Each row is 26 s without a majority, with 15,000 to 19,000 requests to the two nodes that run. Times are until the refusal; the client gives up at 8 s.

| | sent, MiB/s | lost | p99, HTTP/1.1 | p99, HTTP/2 | slowest | over 5 s |
| --- | --- | --- | --- | --- | --- | --- |
| 4db530c: read the body, then close (two runs) | 259, 255 | 22% | 7.6, 8.0 | 8.0 | over 8 | 643, 795 |
| keep the connection: refuse, then read the body | 280 | 25% | 7.7 | 8.0 | over 8 | 1,043 |
| keep it: read the body, then refuse | 273 | 26% | 6.4 | 8.0 | over 8 | 897 |
| keep it, and HTTP/2 reads nothing and has a window of 64 KiB | 217 | 22% | 2.1 | 8.0 | over 8 | 275 |
| never read; HTTP/2 window of 1 MiB, Go's default | 188 | 10% | 2.2 | 0.8 | 6.6 | 8 |
| never read; 64 KiB | 75 | 0 | 1.1 | 0.3 | 2.8 | 0 |
| read late; 1 MiB | 170 | 8% | 2.2 | 0.8 | 6.5 | 6 |
| read late; 128 KiB | 84 | 1% | 1.3 | 1.0 | 4.8 | 0 |
| **read late; 64 KiB** (four runs) | 58 to 59 | under 1% | 0.3 to 1.1 | 0.2 to 0.4 | 1.4, 1.5, 1.5, **4.9** | 0 |
| read late; 32 KiB | 50 | under 1% | 0.3 | 0.1 | 1.3 | 0 |

Keeping the connection saves the handshakes and makes things worse, as every byte must then cross. Never reading resets a client that is still sending, such as
our Python one, which may then not learn why. These variants were a few lines each behind switches, and were not committed.

**Reading late** serves both kinds. The node sends the refusal and reads nothing for 250 ms, so the body stays in the sender's buffer. Then it sends TLS's farewell.
A client that has hung up answers that with a reset, and its kernel drops the rest. Any other is still sending, and is read as before.

What it costs:

- A client that reads only after sending a large body hears its refusal 250 ms later, and the connection is held that long.
- One HTTP/2 request carries at most 64 KiB a round trip: 52 Mbit/s at 10 ms, 13 at 40 ms, and 870 kbit/s over a satellite. Go cannot widen the window once a request
  is admitted. Our own clients use HTTP/1.1. With no fault, the check's load got 42,900 to 43,300 answers a second, against 43,100 before.

The 4.9 s was 19 requests of 18,700 in one run, and we did not find its cause. No node can answer faster than the link allows.

## Requests that were under way

With that fixed we cut one node off five times. It noticed after about 2.1 s. But large requests that it had already admitted took up to 2.7 s more, and one 4.6 s
from its start, as each remaining frame crossed the link to be refused by itself. So now the first frame that finds the node unable to serve ends the response.
Both clients already left at such a refusal, and sent what was unanswered elsewhere.

| slowest request, in each of five cuts | sent in the 2 s before the cut | sent in the 2.5 s after it |
| --- | --- | --- |
| every frame is refused | 6.1, 5.1, 5.4, 5.2, 6.0 s | 2.9, 4.6, 2.1, 3.2, 2.6 s |
| the first refusal ends it | 3.5, 3.4, 3.4, 4.0, 3.3 s | 1.6, 2.1, 1.4, 2.3, 1.3 s |

Writing this showed another flaw. When a response ended before its request had, after 60 s of silence for instance, net/http kept the connection, and would have taken
the rest of the body for a new request. Such a connection is now closed.

## What a review found

The first version ended a refused HTTP/2 request at once. That resets the stream right behind the answer, which is allowed, but curl 7.88 then lost the refusal's text in 43 tries of 48.
HTTP/2 now waits the same 250 ms, still reading nothing; the tables above are from before that. A body of at most 64 KiB is on its way already, and is read at once.
The review also got a request served that it had put behind a broken chunk. That connection is now closed too.

One flaw is left. When a cut ends an HTTP/1.1 response early, its headers have long said that the connection may be kept. A client that has finished sending and
reuses it at once loses that request, and has to send it again: the check saw that for 34 frames of 413,113.
