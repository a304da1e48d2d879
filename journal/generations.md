# Generations

## The problem
"Too stale" needs a clock. A shard's version count will not do: at the target rate the hottest shard makes about 2,000
versions a second, so a storm would age everybody on it at once. A wall clock will not do either: nodes are VMs whose
clocks jump, and a network-wide outage would expire the whole consensus while nobody could have trained on anything newer.

From the research notes (their figures, not ours): a bound checked only at submit time gained nothing after a drift with an
outage, and one that also expires live uploads gained 0.05 AUROC. So expiry has to be a step of the state machine.

## Options for the clock
Weighed by reasoning; only the last was built.

| | |
| --- | --- |
| The leader stamps commands with its wall clock | A skewed leader runs generations early, and a new one runs them backwards. |
| Each node times the period from when it applied the last tick | Safe, but a restart begins the 30 minutes again, so a rolling restart can hold a generation for hours. The horizon and the payload cut-off would need clocks of their own. |
| **A ledger clock, moved by compare-and-set steps** | Chosen. |

The leader proposes "from `T`, by `d`", where `d` is the monotonic time since it saw the clock reach `T`. A step applies only
if the clock still stands at `T`, so repeats and rival leaders change nothing, and the clock cannot outrun real time. A step is
capped at one second, so time without a leader is not counted. Generations, the horizon, the window and the cut-off for
collecting payloads all read this one clock.

It costs four small commits a second for ever, and the clock loses one commit's latency at each step, so generations run a few
percent slow under load. Slow is the safe side for all four uses.

Which sites a generation waits for is in [who-holds-a-generation.md](who-holds-a-generation.md). Full disks could once stop both the clock and the generation: see [recovering-from-full-disks.md](recovering-from-full-disks.md).

## Details that took thought
- A new exchange starts its first generation at the *next* step. The clock trails real time by up to a step, so starting it at
  the current reading would make the first generation short. The horizon and the window get a step of slack for the same reason.
- Expiry happens inside the tick, for all shards at once. Spreading it over later commands would flatten the pause, but a reader
  who had seen generation `g` could then be given a receipt that is past the bound at `g`. Each shard keeps its sites'
  generations in a small array of their own, so that the tick scans 12 bytes for each slot and not 130.
- Decay is written as growth (newer uploads weigh more), so a tick changes no ratio and makes no version unless something expires.
- `future_generation` is not final, and a node sends a model from one generation ahead of its own state down the write path
  anyway. Setting it aside to ask again would let the same site's later revision overtake it.
