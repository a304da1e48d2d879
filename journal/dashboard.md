# The dashboard: answers first, and a past that outlives a node

The dashboard opens with three answers in plain words, and never gives good news about the consensus on the strength of its AUROC alone.
The nodes keep copies of each other's recent activity, so that the charts do not change their past when a node dies.

## The problem

Outside testing showed "Healthy" above a consensus that one clinic had ruined, because the only verdict on the page was about the nodes.
Broken sites were inside collapsed regions, and two dark regions of 91 sites were ordinary rows. When a node was killed, its share of the
rates vanished from the whole chart: each node remembered only its own, and an answer added up the nodes that could be reached.

## The answers

[docs/reference/dashboard.md](../docs/reference/dashboard.md) has the rules. Their thresholds are judgement and were not fitted to data.

- The AUROC comes from validation predictions, so it is blind to bad uploads. Showing it alone would have repeated the mistake of "Healthy" with
  a better-looking number. The answer is therefore overruled when two hospitals are suspect, when labels have no vote, or when nobody uploads.
- The nodes' health is a small line in the header, and says "cluster", so that it cannot be read as a verdict on the labels.
- Regions no longer fold. Problems have a list of their own, and the table of all sites is flat and starts with the worst.
- The page changes only the elements that differ at each refresh. That one mechanism keeps focus, selection and scroll position,
  for which the old page had a special case each.

We judged it by eye with `python -m lab.screenshots`, which takes 634 made-up sites through good times, a liar, two dark regions, a dead node and
the loss of the majority. That and the browser tests showed these wrong guesses:

- "Heard from" is not "working". A site that had only been enrolled had already been heard from, and was shown as working. A site now starts with its first predictions.
- The clinics of a dark region pushed the few with a problem of their own off the first rows of the table.
- The marks of two nodes that died three seconds apart covered each other.

## Keeping the past

| option | verdict |
| --- | --- |
| The browser remembers what it has drawn | Lost at a reload, and not there at another node. |
| A node caches the answers that it got when the dashboard asked | The past is kept only where and while somebody was looking. |
| Put the counts in the ledger | Survives everything, but adds a command a second for each node to a state that is hashed and backed up, and stops without a majority, just when the chart is wanted. |
| **Nodes pass each other their counts** | Chosen. Needs no majority and no disk. Lost only if all nodes stop at once. |

None of the first three was built. Each life of a process is a *run* with a random id, so a restart cannot overwrite its own past. News carries totals
and not increments, so it can arrive twice, late or at second hand. Each node asks two others a second, whatever the size of the cluster.
Steps are numbered from 1970, so that nodes with good clocks draw the same chart; a clock that is over two seconds out is corrected for.
A run records when it began or ceased to serve, and that it was paused. Its death is inferred from its silence.

An upload takes the same one lock as before, and the copies have another. In one comparison of idle three-node clusters over 20 s on a shared
32-core machine, a node used 6.0% of a core with the exchange of counts and 5.6% without. Its cost under load and in large clusters was not measured.
