# TEST-101. A flood on the peer port keeps the peers out, and so the sites

State: fixed.

**How it showed.** An independent run of `make test` failed in `TestNoCallerCanStopTheOthers`. Under a flood of handshakes on the peer port, a site had no answer in 5 s.

**Cause.** The site was not the victim; the other nodes were. Each node dials about eight connections to each peer. Until a handshake was paid for, the port could not tell those from the flood's, and closed the oldest as new ones came.
A trace of twelve floods showed that about nine in ten of the peers' handshakes were closed unanswered. Each lane needed up to 56 tries, 100 ms apart, and the flooded node could commit nothing until a peer's control lane was through.
The wait was therefore a matter of luck: over 1 s in 3 floods of 20, and up to 4.9 s.

**Options.**

| option | why not, or result |
| --- | --- |
| Dial again sooner, or several times at once | It only improves the odds, and a stronger flood takes them back. |
| Prefer the members' addresses | The flood may share an address with a peer, as it does behind a NAT and in the test. |
| A signature in the hello | Checking one costs as much as the handshake that it is to spare. |
| A secret in every node's file | Existing clusters have none, and a removed machine would keep it. |
| One connection for both directions | It changes the protocol between nodes, so a mixed cluster would need both. |
| A pass, which the flooded node hands out by dialling | Chosen. |

**Fix.** A flooded node can still dial out. Both ends of each connection that it opens derive a secret from TLS. The other end names that pass among the application protocols of its own hellos.
The port finds it in the first bytes, protects the connection as it does a site's with a token, and gives it turns apart from strangers'. The certificate is checked as before, and a retired machine's pass is not honoured.
Release 0.3 ignores the extra protocol. Our first version replaced the cluster's own protocol in the list, so no node could reach another.

In twelve floods afterwards, on a busier machine, the slowest honest answer took 0.28 s.

**What is left.** A flood that overflows the kernel's queue of connections delays everybody's, which takes a firewall. If every node is flooded from its start, the first handshake between each pair still needs luck.

**Test.** `TestAPeerWaitsForNoStrangersHandshakeOnceItHasBeenCalled` holds every turn for strangers, and shows that a peer is kept out without a pass and gets in with one.
