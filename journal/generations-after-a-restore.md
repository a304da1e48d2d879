# The generation after a restore, and what an upload was made for

**The problem.** An independent check took a backup in generation 1, let a site earn ten receipts in generation 2, and restored. None of its twenty lost and waiting
uploads counted, in three runs of three: they were now from the future. Conversely, a model that had been refused as `stale` got a receipt once the restored cluster
came to its generation again. A restore put the generation back, and its numbers were used twice.

A generation is also an age. Lists, decay, the checkers and every agent subtract one from another. So the restored cluster needs the very number that the lost history
had reached, and the backup does not have it.

## Options

Only the last two were built. The others were rejected by the reasoning here, with no measurement.

| option | why not, or why |
| --- | --- |
| Jump by the time since the backup | That is only an upper bound. A generation is held up while too few sites take part, and stands still in an outage. With the defaults, eight hours of either would make every waiting upload stale, and the first fresh one would expire the backup's. A wrong clock does the same at once. |
| Jump, but count the skipped numbers as no age | Ages would no longer be differences of numbers, in lists, in the blend and in every deployed agent. And the cluster still could not tell a waiting upload from one that had been refused. |
| Have the client date its uploads anew | The generation is part of the content, so the digest would change. A stale model could be made fresh. |
| Have the operator give the number | Nobody has it at hand after a disaster, and a slip ages everybody out. |
| Believe the highest number that a site claims | One site could age all others out. |
| **Prove each generation** | It is exact, needs no clock, and one site is enough. |
| **Believe enough sites, within the time that has passed** | It needs nothing new of the client, so it serves that of 14aac4f5. |

## Proofs

Each exchange has a key in the ledger, and so in its backups. Every answer that has a generation has a MAC of it, and so has a refusal as `stale`.
A client keeps the highest, in the same transaction as what it learnt from that answer, and shows it with every request. A node that is shown a true proof of a
generation ahead of its own has the ledger go there before it handles the request. So for that site the generation never falls, whatever was stale stays so, and whatever was fresh is.

- **Two restores from one backup** have the same key, so the second goes to wherever the first had got.
- **A site that is offline throughout** loses nothing. The backup's uploads expire by the ordinary rule, and a shard with nothing fresher keeps them.
- **The pace holds.** The exchange goes only where it has been, and that generation then lasts a whole period.
- **The key comes from the hash of the administrator's token,** because founders must derive the same state without talking, and a command of level 0 has no random part to spare.
- **A backup from level 0 comes to the same key,** because an upgraded exchange's key has only that hash and its name, and `restore` starts at level 1. At first the key also had the moment of the upgrade,
  and a restore kept the backup's level. An independent check showed that the backup which every operator takes before upgrading then lost all of the sites' work.

What remains:

- Until some site has shown a proof, the cluster is at the backup's generation, for readers and for clients that keep no proofs. Such a client can then have a stale upload accepted.
- If the only site that saw the last generations returns late, the jump comes late, and ages the models that were made meanwhile. That happens once.
- If that token was replaced between such a backup and the upgrade, or there was no upgrade, no proof holds. The present client then claims, as it does for every exchange with no identity.
- An agent with no proof sees the backup's generation, and dates its model by it. The present agent keeps the true date, and returns to it with the exchange. That of 14aac4f5 cannot, so the jump can make its model stale.
  To refuse `GET X` to sites with no proof, until the jump or for one period, would mend that while the refusal lasts. It was not built: nothing tells a node that a jump will come,
  so after every restore it could shut each new site, old library and raw client out for a whole period.
- Whoever has a backup and a token can forge proofs, which count in a cluster that has been restored or overridden. Release 0.3 [bounds them by the lost time](bugs/ADM-4-forged-proof.md).

## Claims

The client of 14aac4f5 looks up an upload from the future, and gives it up at `future_generation`. So its lookup is taken as a claim. The generation goes to the highest that
three sites, or most of all sites, have claimed, if they would also be enough to end a generation, and if the time since the backup allows it. Meanwhile the answer is `leap`, which that
client sets aside and asks about again. A refusal that it only retries would have held back all of its later models.

A second restore adds its lost time to the first one's bound. At first it replaced that bound, and a site that had been offline throughout got `future_generation`.

## What an upload was made for

An exchange has an identity from its creation, which a restore keeps. A spool stamps each model with that identity, with the pin that it knows, and with whether the model is fixed.
The ledger compares them. That replaced the token as a sign of a new cluster. Three other guesses were deleted too, and had to come back, because level 0 ignores the header and other clients do not send it.
The spool compares pins, and declares its fixed models again, while the cluster's answers have no proofs. A node searches the archive for a twice-lost upload.

**It is a header, and not a new format of frame.** A node of 14aac4f5 refuses another format for good, so a client would have had to know the level before each request, also just after a restore.
A header is ignored there. It costs about 50 bytes a request and nothing a frame, and the proof about 35 more. In the ledger's record it is one byte an upload, and 16 for each run of uploads with the same marks.

**Another cluster's uploads are refused even for the same items.** Their generations mean nothing here: they were mostly from the future, and otherwise made a stale model fresh. The agent makes a new pass from its saved outputs.

**An exchange from level 0 gets no identity.** Its sites' credentials have none, and a backup from before the upgrade would be given another. Its uploads are judged by their pins.

**The parent is `above` in `POST X/models`.** If the cluster knows a later model, the new one is from another life of the disk, and replaces no upload of a later generation.
The request has to ask for that. At first it held for all, but the independent checker's sites, written from the guide, send 0 there and date their models at random.

## Tried on real processes

One run each, on three nodes. The backup was from generation 1, and a site had ten receipts and ten waiting uploads of generation 4.

| spooled by | sent by | counted after the restore |
| --- | --- | --- |
| this client | this client | 20 of 20 |
| that of 14aac4f5 | that of 14aac4f5 | 20 of 20 |
| that of 14aac4f5 | this client | 20 of 20 |
| that of 33f31e5 | this client | 20 of 20 |

Over 256 kbit/s and 600 ms, 40 shards of 500 x 14 were 96.5% of the bytes that the site sent, against 96.8% with the client of 14aac4f5 (one run each). The time to apply a record was not measured.

The independent checker's sites name their exchange and show no proofs, so its restores stay at the backup's generation. Its rules of pace do not yet allow for a recalled generation.
