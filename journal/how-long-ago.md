# How long ago a site uploaded

## The problem
PAGE-101. A receipt is dated by the ledger's clock, which stops without a majority. After three minutes with two nodes down, the dashboard and `site list` said that a
clinic which had been offline all along had uploaded "just now", and its region was green. The error stayed, and each outage added to it.

## Options
Weighed by reasoning; only the last was built.

| option | what is wrong with it |
| --- | --- |
| Date receipts by the wall clock | It changes the rows and their hashes, and adds bytes to each of millions. |
| Use the nodes' memory of who called | It is lost when all nodes stop, which is the longest kind of outage. |
| A file on each node that maps one clock to the other | A node that was down, or has a new disk, answers differently from the rest. |
| **Marks in the state** | Chosen, from level 3. |

When the wall clock and the ledger's have drifted by 3 s, the leader puts the time that the nodes agree on into its next step of the clock. The state keeps the difference.
The time since a receipt is that on the ledger's clock, plus what the difference has grown by. No rule reads the marks, so a wrong wall clock can only spoil what is shown, and never below the ledger's own figure.

A loaded cluster loses a few percent of its time, and so makes marks for ever. The state keeps 32, and drops the one that matters least for its age.

## What remains
A receipt from the very second of the ledger's clock in which an outage began is taken to be from before it. Below level 3 the times still leave outages out.
