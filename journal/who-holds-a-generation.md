# Which sites a generation waits for

## The problem
USER-1. An independent check invited 634 sites and started six. A generation needed 5% of the enrolled sites, which is 32, or seven of the 14 hospitals.
So it stayed at 1, a model of four times the bound's age got a receipt, and the scores froze at an AUROC of 0.759 where the six alone reached 0.867.
Nothing warned, because `generation_held` knew only the rule about one or two sites.

## Options
Weighed by reasoning; only the last was built.

| who is counted | what is wrong with it |
| --- | --- |
| Sites that have joined | `site import` without `--invite` makes 628 sites that have a token and never start. |
| Sites that have ever uploaded | A network that shrinks gradually freezes once 95% of its sites have left. |
| Sites with live uploads | A shard keeps its last uploads past the bound, so a site that has left can have live ones for ever. |
| Sites heard from within some days | A long outage would then age everybody. No clock can tell it from a departure. |
| **Sites with a receipt within the bound** | Chosen, from level 3. |

The count is measured in generations, so it stands still exactly when they do. A site leaves it only when all that it has uploaded is stale, and so it has nothing left to protect.

## Details
- With a bound of 0 the first site to upload would be the only one counted. So the previous generation's sites always count.
- A restore skips generations, and the receipts that they had. Every site would then look long gone, and the first to return could age the rest. `GivenBack.ExpectedSince` keeps the count of before the skip for one more bound.
- A claim to have seen a generation needs three sites or most of them. That "most" still counts sites that have never uploaded, because a backup may be older than their first receipts, and one site could otherwise back itself. It leaves out those with no token, which cannot call. The wait after a restore does likewise.
- The allowance for luck in the warning `class_behind` grew with the enrolled sites. It now counts those that have been scored.

## What remains
If over 95% of the sites leave within one bound, that is an outage as far as the cluster can tell. The generation waits, says so, and names the participation that would end it.

## After a restore

An independent check replayed a log backup, and let one hospital of eight return first. It ended 26 generations alone, and all 14 uploads of the others were then refused as stale.
The guard against a lone site counted only sites with live uploads, and a replay declares every upload since the full backup lost. A restore that skips generations has the same effect.
So a site that has lost receipts, or has had none since the skip, now counts as being in the consensus for as long as the generation waits for it at all.
