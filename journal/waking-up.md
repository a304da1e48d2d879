# A node that wakes to thousands of callers

## The problem
[The independent check](independent-check.md) found that with zones, on VMs short of CPU, the first receipt after the *trap* came 9 to 13 s after the frozen
zone was thawed. All figures here are our own. We played the same trap on three 2-core VMs with two nodes each, under `crosscheck drive -rate 3000`:
cut C off, freeze B for 12 s, bring A back with an old disk, and thaw B.

At the thaw, each of B's nodes had 1,300 clients waiting to be accepted, and 180 peers. The kernel had answered them all, and many had since given up. Go
starts a goroutine for each, and runs them in turn: 43% of the next seconds' CPU went into TLS handshakes, and every step of a peer's handshake waited behind
them. The ledger gave a peer half a second to connect, and then called again from the back of the queue. Only each twentieth call was given longer, which
is every 12 s; that may be why the check saw 9 to 13.

So zones were not the cause. That run had two nodes on each VM, and twice the handshakes for the same cores.

## What we did
- **Clients' handshakes take turns** on half of the cores, and one whose caller has hung up is dropped (`87c2bfd`). A turn runs from the caller's hello to our reply,
  with no wait for the network in it, so a stranger cannot keep one.
- **A peer whose machine has answered gets 1.5 s more** (`8606f1c`). The half second now covers only TCP's handshake, which is what tells a healed network from a broken one.

Seconds from the thaw until every node of B and C answered again, by their logs. Every run is here. In the first, the first receipt came 0.04 s after C's voter answered.

| | before | turns | and the longer wait |
| --- | --- | --- | --- |
| the VMs to themselves | 4.8 | 2.3 | |
| beside two busy loops on each | 6.2 | 2.9 | 2.6, 2.2 |

We did not reproduce 13 s: the check also ran a second cluster on the same VMs. The second change is within the noise of these few runs; we kept it for the
argument above. A was sound again 5 to 8 s after the thaw, since it has payloads to fetch, and receipts do not wait for that.

**The price** is that a node makes handshakes on at most half of its cores, even with nothing else to do.
