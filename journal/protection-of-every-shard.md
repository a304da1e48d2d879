# When the audit protects a class

**The problem.** A class was called protected once it had enough audit labels in all. After an append from 20 to 60 shards, a hospital that lied only on the new shards took the labels from an AUROC of 0.91 to 0.67, and was not muted ([ADM-202](bugs/ADM-202-appended-shards-called-protected.md)).
A site cannot know which items are audited, but it does know which shards are new.

The options were weighed by reasoning. Only the last was built.

| option | why not, or why |
| --- | --- |
| Count only a share of each shard's labels | A small append stays protected: one shard beside 20 leaves 400 labels that count. |
| Allow one shard in twenty to have no label | That forgives blanks, but also a small append, and a column that was left out of the table for the new shards. |
| Remember each append, and ask for labels on each | It adds state that lists of revocations must carry, and says no more than the labels do. |
| Ask only for a label on every shard | With 20 labels on each of 20 shards and one on each of 40, a liar pays for two thirds of the shards with what it earns on the rest. |
| A label on every shard, and only a share of each shard's labels counts | Chosen. It follows from the labels alone, so it holds after any restore. |

**What it costs.** If a quarter of the cells are blank at random, one shard in 256 has none of its four items labelled in a class. A large exchange is then not protected until those shards have labels.
A table that is filled in from the top has no such gaps, since it has one item of every shard before a second of any. For the rest, the report lists the shards, and `audit draw --unaudited` draws on those alone.

**What remains.** A site's balance is one sum over its shards. So a site that is honest on most shards can still pay for a lie on a few, as [the limits](../docs/reference/consensus.md#limits) say.

**The test.** `TestTheReportHoldsForThePublishedLabelsThroughRandomChanges` appends classes and shards, loads labels, replaces the validation set, withdraws and moves sites, and restores.
After each change a new hospital lies on the last one to three shards, and must be muted in every class that is called protected. The reported AUROC must equal that of the published labels to four places.
