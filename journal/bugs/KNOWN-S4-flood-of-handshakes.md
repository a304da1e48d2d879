# KNOWN-S4. A flood of handshakes keeps new connections out

State: partly fixed, and the rest is a limit. That is for a flood from the site's own address, or from thousands of addresses.

**How it showed.** The guide to security admitted it, and an audit found that it breaks the promise that no one caller can stop the others.
One stranger that keeps 1,600 hellos for the curve P-521 waiting, at almost no cost to itself, made a site at another address wait over 3 s for each new connection to a node with two cores.

**Cause.** A node cannot know who calls before it has paid for the handshake. Handshakes took turns, so sites that were connected kept getting receipts.
But the turns went in order of arrival, so a new connection waited behind all that the port has room for.

**Fix.** Every other turn goes round the addresses that are waiting. The rest still go in order of arrival, or the clinics behind one carrier would each wait for a whole round of a flood from many addresses.
The site above then had its receipt in 10 to 20 ms. The peer port has the same turns.

**What stays open.** Behind one address, the site and the flood look the same until the handshake is done. So does a flood with an address for each connection. Those take a firewall, as does a flood that fills the link.

**Cost.** A handshake may wait up to twice as long as before, if its address has many others waiting.

**Test.** `TestAStrangersHandshakesCannotStopTheOthers` fails without the fix. `TestASiteDoesNotWaitBehindAllTheHandshakesOfAnotherAddress` and `TestTheSitesOfOneCarrierDoNotEachWaitForARoundOfAFloodsAddresses` count the turns.
`TestASiteDoesNotWaitBehindAllTheHandshakesOfItsOwnAddress` is expected to fail.

**Independent check.** It found nothing, and saw a test of the turns fail with the fix taken out.
