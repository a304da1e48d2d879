# Changing and deleting an exchange

An exchange's settings, classes and shards were permanent. A mistyped bound or a new finding meant a new exchange, and 634 new credentials.
Any change must leave every published version with the same list and labels, give retries their receipts, and keep stale what was refused as stale.

## Classes

| option | why not |
| --- | --- |
| Rewrite every receipt with the new class | It changes the hash of every slot and archived row, and so saves gigabytes in one step. A version's bytes would change too. |
| Keep the rows, and serve every version with all the classes | One number would have had two forms, so caches, ETags and sketches would be wrong. |
| Serve each caller the classes that its credentials name | Clients of release 0.1 could go on reading. But a reader with an old token would never see the new class, and every shared list would be needed in each width. |
| **A version has the classes that the exchange had at its shard's last upload** | Chosen. The rule's number already works in this way. |

A row's width is the length of its weights, which was always saved, so no format changed. In memory every slot gets more room, filled with a byte that no weight can be.
That copies the weights once, and a `Receipt` stays at 112 bytes. Payloads are stored as they were sent, so a spooled upload keeps its digest. The blend pads a short one as it reads it.
An upload may have any number of classes that the exchange once had, and no other, so that a model with one output too few is still refused.

The price: a client of release 0.1 keeps getting receipts, but cannot read a version that has the new class. The answer to a score has only the model's own classes, since that client's sender stopped at a longer one.

## The other settings

- **The bound** applies at once. Waiting for the next generation is simpler to check, but a generation can be held up for days. The oldest accepted generation never falls.
- **The half-life** had to become changeable too: the blend's 64 bits allow eight half-lives, and the bound of 56 that we advise is fourteen of the default. It goes by the version's generation, from the next one on.
- **The window** is part of the keys of retained payloads. Giving only later receipts the new window would have put those keys out of order, and a shorter window would have freed nothing for as long as the old one.
  So keys go on being reckoned with the first window, and only the moment at which they close moves. Our first attempt forgot that in one place, and the test that saves and reloads a random state found it in five seeds of six.
- **The horizon** sets the length of the archive's eras, which are in its keys. A change ends the present era and begins a run of eras of the new length.
- **Shards** of a pinned exchange come with a manifest whose index begins with the old one. Uploads go on naming the first manifest, so no spool has to know of the second.
  So if a restore undoes an extension, and the operator then appends other items, spooled uploads for those shards are not told apart. `restore --revocations` repeats the extension.

A change puts a copy of the exchange's object in its place. Reads use the configuration outside the state's lock, and caches are keyed by the object, so both stay right with no new rule. The caches are filled again.

## Deletion

A tombstone keeps the exchange's id, its accounts and its highest version. Without the accounts, a clinic that returned after a month would be told only that its token is unknown.
A save reads expired rows from the state after it has begun, so the deleted exchange stays readable until that save has ended.

## Checking

The checker knows only between which two generations a change took effect, so around one it has a least and a most for the oldest accepted generation. Without changes the two are equal, and it is as strict as before.
It holds a run to the shortest period, window and horizon that it ever had. Torture's changes are in seeds from 10,000,000,000, so every earlier seed does what it did.
