# Judging the audit's labels

This is the design of release 0.3. [Check rows](check-rows.md) have replaced it.

Labels that are a row off left the consensus worse than no audit would ([L-13](bugs/L-13-audit-labels-of-other-items.md)). The rules never see an upload's values, so only the leader can tell.

## The evidence

A balance is about the log-likelihood ratio of "these labels belong to these items" against a guess. So the balances that the leader keeps already can judge the labels too.

| option | why not |
| --- | --- |
| The median site does worse than a guess | A class that only two specialists know has a blind median. |
| Any site that does well clears the labels | Among 634 sites and 14 classes, some do by luck. |
| More sites fail than do well | Five liars could switch off the audit of a class that one site knows. |
| Correlations of values and labels | We guessed that they say little more. That was wrong, and they have since been added. |
| **Chosen: four failures outweigh one success, unless a success is beyond the luck of all** | |

All classes together show rows that are out of order, even with one site. In one class by itself, two sites that fail are enough, and [sometimes one](#one-site-that-fails-alone).
Always counting earlier mutes [let one liar discredit right labels](bugs/CORE-9-a-liar-discredits-right-labels.md), and never counting them [muted every site in turn](bugs/CORE-13-muted-in-turn.md). They count while no site passes. Two quiet liars in a class that nobody else knows discredit its labels; the trimming then returns, and the operator is warned.

A first form took every failure as evidence, so a crude liar went free wherever nobody bore the labels out. A balance is now left out if it is lower than a perfect, certain model's would be on shuffled labels.

## One site that fails alone

We had held that such a site cannot be told from a liar. That is true only of a liar that uploads sound values of other items. Wrong labels do not change a site's values, so those must have the mean and spread of its validation predictions, and must not go against the labels.
If they pass, and the other sites do not gain on the labels either, nobody is muted and the class is called unprotected. A liar can have that only where nobody else knows the class. Its word alone does not bring back the trimming.

A site had also counted as passing while it lost under 6 nats. So of two sound sites that uploaded side by side, the first to reach the limit was muted.

Each figure is of 80 simulated runs with weak models (AUROC 0.77) and 400 audit items. In half of them the labels came first, and the sites uploaded side by side.

| case | what is counted | before | after |
| --- | --- | --- | --- |
| one wrong column; one hospital | runs with a sound site muted | 76 | 1 |
| one wrong column; two hospitals | the same | 28 | 0 |
| one wrong column; a hospital and four very weak clinics | the same | 54 | 6 |
| right labels; those five sites | the same | 4 | 4 |
| all rows off; one hospital | the same | 32 | 1 |
| a hospital reverses a class beside those five | runs with the liar muted | 80 | 79 |
| it shuffles the class | the same | 76 | 75 |

A fixed limit of three standard errors took one sound site in 600 for reversed, so the limit now rises with the site's score. A blind model could also be muted by wrong labels, without carrying a verdict. Both were mended after these runs.

With real X-ray models, right labels of hernia were declared wrong, and a crude liar took the class from 0.71 to 0.52. Five blind hospitals failed, and the one expert's gain of 15 nats was all taken off as what a constant would gain ([CORE-10](bugs/CORE-10-a-weak-site-bears-out-wrong-labels.md)).
But a model that is calibrated to the validation set never has that gain. So a site now keeps its gain if its values clearly go with the labels (`TestAnExpertThatIsCalibratedTooLowStillBearsTheLabelsOut`).
To let such values count without any gain muted sound sites where half of the labels were a row off.
The class now has 0.69 under that liar, as with release 0.2. In one order of arrival of three it had 0.62, with or without the liar. We take that to be blind hospitals which come before the expert, and are no longer muted one by one.

## Until there is a verdict

A shard keeps the rule of its last upload. If new labels protected at once, the uploads of the next moments would stay untrimmed. At first, labels that came before any upload were trusted, so that a lone specialist's first uploads would not be trimmed.
Now all labels wait until uploads bear them out, which no liar can prevent. A new version for each shard at the verdict would serve both ends, but would change what a version is. The request waits up to 3 s for the verdict.
While there is no upload at all, the report's `protected` still goes by the number of labels, as scripts of release 0.2 expect. `audit_awaits_uploads` says so, and the command claims no protection.

Level 1 has no verdict. A leader that cleared wrong labels would destroy days of work, so the node tries labels before it proposes them.
