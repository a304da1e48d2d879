# The reference set: pin one digest, and let the manifest travel with the images

**The problem.** An upload is 500 rows with no names. If two sites disagree on which image is row 17, the blend
averages different patients and nothing looks wrong. So an exchange is pinned to a manifest. The question is where
that lives. All figures here are arithmetic, for 2 million items in 4,000 shards, with paths of 20 bytes.

| where | the cluster holds | a clinic with 100 shards needs | why not |
| --- | --- | --- | --- |
| whole, in the ledger | 174 MB in every snapshot | 4.4 MB over its link | far too large for an entry; every catch-up pays for it |
| parts in the payload store | 174 MB, and 4,000 references | 4.4 MB over its link, 136 s at 256 kbit/s | a second kind of payload, with its own upload, lifetime and repair |
| a digest for each shard in the ledger | 128 kB | 3 kB over its link | a second route and a table, for what one more level of hashing does |
| **one digest in the ledger** | 32 bytes | the digest; a 388 kB index comes with the images | chosen |

The images do not come from the coordinator: a shard of them is 3 MB or more (from the research notes), and arrives on
a disk or by a bulk transfer. A shard's part of the manifest is 44 kB, so it can go the same way for 1.5% more. The
coordinator only has to say which manifest is the right one, and a clinic can check its copy with no connection at all.

A Merkle proof in each part would save the index, which is an eighth of one shard's images. Two flat levels were kept
because both can then be in the format of `sha256sum`, so hospital IT can check a copy with a tool that it already has.

**What this costs.** The cluster cannot give the manifest back. It can be rebuilt from the same items in the same
order, and `logitx manifest pin` says to back it up. The check is also the client's own: it stops mistakes, not a site
that means to lie.

How the items travel, and how the manifest names validation items and items of several files, is in [site-agent.md](site-agent.md#the-items).

**Wrong guess.** The first list of routes had `GET X/manifest/{shard}`, on the assumption that a clinic would have the
images but not their hashes.
