# Protecting the validation labels

Three models of a site are scored in a generation, later ones inherit its last score, and the site is told only its quality weights.
That stretches the reading of the labels from 17 seconds to days or weeks but does not prevent it, so no one site can set the bar, and the operator can replace the set.

## The problem

In outside testing a site read all 28,000 labels of a validation set from its own scores in 17 s. It then scored perfectly, set the bar alone, and held 98% of the weight
(an earlier experiment, not repeated). It could have any number of models scored, and each answer gave its loss in every class to three decimals.

## What a site can learn, and what we did about each

| Channel | What it gave, or would give | Now |
| --- | --- | --- |
| The loss and the bar, in the advice | About 10 bits for each class and score | The advice is a fixed sentence. Which one depends only on the weight, and on things that the site knows already. |
| The number of scores | Unlimited | Three in a generation, counted by the ledger, so asking several nodes at once does not help. |
| The refusal `conflict` | It compared losses. A site could send other predictions for one revision without end, and learn each time whether the loss had changed. A limit on new scores would not have touched this. | It compares the digests of the predictions. |
| The calibration | Up to 13 bits for each class and score | Only readers and administrators can fetch it. A site sees the id, which shows only whether the map is the identity or one of its own recent ones. |
| The quality weight | One of nine values, or 3.2 bits for each class and score | It stays. It is in every list, and a site needs it to know that something is wrong. |
| Whether a hospital yields a class | A tenth value beside those nine, which came with [a later change of the rule](minorities.md). The figures below do not count it. | It stays, since it is in every list. |
| The labels themselves | A site that is alone on a shard gets its own calibrated values back, and so its calibration. On a crowded shard it can estimate it from how the labels move. | **This stays open.** Closing it would mean not publishing exact labels. |

## How long it takes now

**Through a cluster.** One site sent a changed set of 2,000 x 14 predictions to three nodes, one request after another, for the same 17 s. It made 1,269 requests, and got 3 scores.
The nodes made 3 fits. A request that was scored took 25 ms, and one that inherited took 13 ms, on a busy shared 32-core machine.

**An attack on the weights alone.** We ran this in numpy against the rule, with the first 2,000 rows of the real chest X-ray predictions as the validation set. The attacker holds the best of the eight
models, and the other seven set the bar. It gives a group of items the lowest value in one class. If its weight falls, the group has a positive case, and it halves the group until it has found one.
It found 1,883 of the 2,119 positive cases, with 21 false ones, in 8,855 scores. In 10 of the 14 classes it found them all. The attack is a plain one, and a better one surely exists,
so the table also gives what no attack can beat. The labels hold about 9,640 bits, given each class's prevalence.

| Attack by one site | Scores | Time, with generations of 30 minutes | How we know |
| --- | --- | --- | --- |
| Ours, one class at a time | 8,855 | 61 days | run |
| Ours, if all classes could be probed at once without disturbing each other | 1,328 | 9 days | its slowest class |
| Any, from the weights against a bar that stands still | at least 218 | 36 hours | 14 x 3.2 bits a score |
| Any, by a site that also recovers its calibrations | at least 43 | 7 hours | 14 x 16.1 bits a score |

A bar that moves shows the same loss against several thresholds, which gives a few more bits. Sites that collude divide these times among them, and short generations shorten them in proportion.
So the limit buys time in which to notice, and it is not what keeps the labels of the consensus safe. [The rule](consensus-rule.md) is tested against liars that know the validation labels.

## Choices

**Three, and not one.** One score in a generation would triple every time above. But a site's first attempt is often wrong in a simple way, such as the order of its classes, and it should not
have to live with that for half an hour. We did not measure this; it is a judgement.

**A model that comes too soon inherits, and is not refused.** A hospital that trains all the time makes far more than three models in a generation, and load tests make 100 a second.
A refusal would leave their uploads with no weight, or hold them back until they were out of date. Recording that each has inherited would cost a write for each model, and
would push the real scores out of the site's eight. So nothing is recorded: an upload has the score of the highest scored revision that is not above its own. The first three models of a
generation are the ones that are scored, so such a hospital's score is up to one generation older than its model.

**A model that sent no predictions inherits too.** The state cannot tell it from one that came too soon, and does not need to. A liar gains nothing, because its uploads never had to come
from the model that was scored. An honest site whose predictions were lost keeps its weight. So that this does not last for ever, a score lapses at the staleness bound. It ages from the generation in which it was
recorded and not from its model's, or else a score of a nearly stale model would lapse under the fresh models that had inherited it.

**No fit is made in vain.** A node asks the rules before it fits, and fits one model of a site at a time. Without that turn, 16 requests that arrived together made 15 fits for 3 scores.
The site's allowance for writes is charged before the fit, because a request that is refused afterwards uses up no score and could be repeated.

**A lowered cap takes a site off the bar, and a raised one does not.** Revoking and withdrawing do too. Neither a cap nor a revocation changes a receipt that has been issued, since a version's meaning
must not change, and a revocation is also how a site leaves in good standing. Both commands therefore say that `site withdraw` is what takes the uploads out.

## Replacing the set

| What becomes of the old scores | Why not, or why |
| --- | --- |
| Drop them | Every model would be uncalibrated and have no quality weight until its site had the new items, which takes hours on a poor link. The remedy for one liar would harm everybody's labels. |
| Keep them as they are | Losses on two sets would be ranked against one bar, and the liar's would still be among the judges. |
| **Freeze their weights, and take them off the bar** | The labels do not jump, and the old scores are gone within the staleness bound. A liar keeps its weight for that long, unless it is withdrawn. |

A new set may well have as many items as the old, so the shape of a frame cannot show which was predicted, and spooled predictions of the old items would be scored as noise.
A request therefore names its set. We first meant to number the sets and have clients read the number from the cluster, but a client would then put the new number on predictions of the old
images. The name is the operator's, and travels with the items.
