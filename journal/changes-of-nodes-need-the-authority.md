# Changes of nodes need the authority

## The problem

Removing a node and overriding worked without `authority.json`. Each such path left a gap: clients were never told of the removal, and two overrides that had removed each other both served for good (SEC-5, SEC-12).
Since the authority might be absent, only the clock could order the decisions of histories that knew nothing of each other, and a wrong clock left a removed machine's file valid.
An interrupted override could not be finished, because nothing said whether it had been interrupted (OPS-8).

## The options

| option | what it needs | verdict |
| --- | --- | --- |
| One roster with a rising serial, signed by the authority | A new record in the ledger, in the nodes' files and in both clients, estimated at 1,000 lines. The present numbers must stay beside it, since level 0 and the old clients read them. | It was not built. It adds a second mechanism, and closes no further case. |
| The commands alone refuse | About 30 lines. | A script, or the earlier release's command, would still make a change that the authority never hears of. |
| Each request carries the authority's signature and serial | About 100 lines, and no new saved field. | It was chosen. |

## The design

The *serial* is the highest succession in the set-up directory. It takes the clock's place: the ledger numbers a change by its own epoch, and passes the serial if another history has gone higher.
Certificates, nodes' files and `authority.json` keep their form, so every removal that 14aac4f5 stored still counts, and that release can still read the files. At level 0 the nodes take unsigned requests and use the clock as before.

A first idea was to raise the upper part of the number with every change. A few quick changes would then overtake the number of the next override's history, which still comes from the clock, and its survivor's certificate would not pass them. So it rises only when it must.

An override is finished when `authority.json` notes its history, which is the command's last step. A node that serves after an override names that history in its refusal of another, so a repeat can tell.
A saved intent would do the same, but 14aac4f5 refuses an authority's file with an unknown field.

A change names the epoch that its command saw. A condition on the exact epoch would refuse a change for every promotion, readmission or move of a slice meanwhile.
So the leader refuses only if the name's machine has been placed since, which its replica id shows. The same fact tells the present machine from the new one at the same address, for which `node replace` used to add the member first.

## What it costs

- Without `authority.json` there is no override. If that file and a majority of the disks are both lost, only a backup is left.
- The clock used to cover for a set-up directory that was out of date. Now a removal from a copy that has missed an override, made on the side that has missed it too, does not end the certificate of that override's survivor.
- The signature does not cover the body or the query, and a node that has seen it can use it again. Nodes that lie are outside the fault model.
