# What scores cost, and why their predictions stay in the log

From level 1 a score's predictions are packed in the log and in the saved state, and a fit takes a third of the time.
**The aim of 5,800 bytes written for each upload of `lanternway.toml` is not shown.** A node wrote 7,075 at a quarter of its rate, where 14aac4f5 wrote 9,562.

## Where the bytes go

The workload's generations last 5 s, and nearly every site has three models scored in each. Scores therefore cost the same each second at any rate of uploads.
An earlier experiment found 12,250 bytes an upload at 3,800 a second. That figure cannot be compared with one at another rate.

This is one run of 30 s at 6,330 a second, on a disk, with few readers and with the predictions packed.

| files | bytes for each upload |
| --- | --- |
| segments of payloads | 4,974 |
| their indexes | 52 |
| Pebble's tables | 773 |
| the rest, which is mostly the log | 1,276 |

About 1,700 of these follow from scores. At the workload's full rate that would be 425, and the sum about 5,800. That is an estimate.

## The designs

| design | what it would write | why not |
| --- | --- | --- |
| **packed, in the log and the state** | 19 kB for each score in place of 28, and again when the state is flushed | chosen |
| packed, beside the log as payloads are | the 19 kB once, which saves an estimated 2% of all bytes at the full rate | Backups, snapshots, repair, zones, quotas, erasure and lost copies would each need a rule. The leader needs every site's predictions, which with zones it would have to fetch. |
| only a sample of 4 kB | a fifth | The consensus's AUROC needs whole predictions. |

Only the first was built. The packed form has a CRC of the plain one. If it fails in the log, the score counts without its predictions, on every node alike.

## A cheaper fit

The search tried a range of offsets by halving it, with a bound that knew only that the costs are monotonic. But wherever no case is clamped on its costly side,
the cost is convex to within half a unit for each case. There the search now walks downhill from where the previous scale's best offset points, and stops once the cost has risen by more than rounding can explain.
The result is still that of trying all 7,936 calibrations, which the tests do. `BenchmarkFit` fell from 750 µs to 250 or 340 for a model like real ones.

Applying a score also found a sample's bounds through a function call for each value, and grew a new buffer of 80 kB for its hash. Both ran under the state's lock, and are gone.
