# KNOWN-S4. A flood of handshakes keeps new connections out

State: open.

**How it showed.** The guide to security admitted it, and an audit found that it breaks the promise that no one caller can stop the others.

**Cause.** A node cannot know who calls before it has paid for the handshake. Handshakes take turns, so sites that are connected keep getting receipts. But a flood from a site's own address takes that site's turns, and one that fills the link never reaches the node.

**Fix.** None has been tried. Behind one address, the site and the flood look the same until the handshake is done, so it takes a firewall.

**Test.** There is none that shows it. [The floods that are tested](../caller-limits.md) stay below it.
