# Judging the audit's labels

Labels that are a row off left the consensus worse than no audit would ([L-13](bugs/L-13-audit-labels-of-other-items.md)). The rules never see an upload's values, so only the leader can tell.

## The evidence

A balance is about the log-likelihood ratio of "these labels belong to these items" against a guess. So the balances that the leader keeps already can judge the labels too.

| option | why not |
| --- | --- |
| The median site does worse than a guess | A class that only two specialists know has a blind median. |
| Any site that does well clears the labels | Among 634 sites and 14 classes, some do by luck. |
| More sites fail than do well | Five liars could switch off the audit of a class that one site knows. |
| Correlations of values and labels | They need several more sums for each upload and class, and say little more. |
| **Chosen: four failures outweigh one success, unless a success is beyond the luck of all** | |

All classes together show rows that are out of order, even with one site. One class by itself needs two sites that fail: one that fails in one class cannot be told from a liar.
So with two columns swapped, a lone specialist is muted, and so is the first site to come after the labels, until a second fails. Always counting earlier mutes [let one liar discredit right labels](bugs/CORE-9-a-liar-discredits-right-labels.md), and never counting them [muted every site in turn](bugs/CORE-13-muted-in-turn.md). They count while no site passes. Two quiet liars in a class that nobody else knows discredit its labels; the trimming then returns, and the operator is warned.

A first form took every failure as evidence, so a crude liar went free wherever nobody bore the labels out. A balance is now left out if it is lower than a perfect, certain model's would be on shuffled labels.

## Until there is a verdict

A shard keeps the rule of its last upload. If new labels protected at once, the uploads of the next moments would stay untrimmed. If they never protected before a verdict, then right labels
that come before any upload would leave the first uploads trimmed, and with them a lone specialist's. So labels wait for a verdict only if their shards have uploads. The request waits up to 3 s for it.
