# The consensus rule: calibrate each model, then vote

The coordinator calibrates each model on the validation set, gives each hospital one voice and the clinics one or a few, and lets the voices outvote a liar.
One site that is mistaken or lies crudely now costs about as much as if it had left, for roughly a quarter more processor time on the headline workload.

[docs/reference/consensus.md](../docs/reference/consensus.md) is the rule itself. This page has the measurements of its arithmetic, made in memory.
[real-predictions.md](real-predictions.md) and [the learning study](learning-study.md) measure it through a running cluster.

**The vote has since been changed,** because it threw away a minority that was right. The figures here are of the earlier vote, which judged distances in blocks of 100 items.
[minorities.md](minorities.md) has the change and the present figures. The calibration and the weights are as described here.

## The problem

[The first rule](audit-weights.md) was a weighted mean. Outside testing on real chest X-ray models showed that one lying clinic took it from 0.74 AUROC to 0.44,
and one hospital with its rows out of order to 0.53. If every model was trained with `pos_weight`, most classes were published as missing.

The new rule began as a NumPy prototype. Earlier experiments with that prototype, which we did not repeat, chose the blocks of 100 items, the band of one logit,
a scale and an offset for each class, and one pool for all clinics. Test vectors from the prototype are in the `testdata` folders of `internal/consensus/blend` and `internal/consensus/scoring`.

## What it achieves

Eight real models (ChestX-ray14, from INQUIRELAB/casp-chestmnist) are eight hospitals. The first 2,000 images are the validation set, and the
figures are macro AUROC on the other 23,500.

```sh
go test ./test/lab/attacks -run Real -v -predictions chest_xray_8_designs.npz
```

A receipt's weights are fixed when it is issued, so in the first round they depend on which models have been scored so far. *Settled* means that all have been.

| with no fault | AUROC |
| --- | --- |
| the best single model | 0.7336 |
| the consensus, settled | 0.7394 |
| the consensus in the first round, over all 40,320 orders | 0.7375 to 0.7399 |

A *crude* liar knows every true label, gets a perfect score, and uploads the opposite of the truth.

| fault | change when settled | first round, best model first | first round, worst model first |
| --- | --- | --- | --- |
| for scale: the best hospital leaves | -0.0062 | -0.0060 | -0.0067 |
| every model is shifted as by `pos_weight` | 0.0000 | +0.0003 | -0.0001 |
| a clinic lies crudely | 0.0000 | -0.0001 | 0.0000 |
| one hospital's rows are out of order (the worst of eight) | -0.0061 | -0.0060 | -0.0058 |
| one hospital lies crudely (the worst of eight) | -0.0063 | -0.0060 | -0.0071 |
| the five worst models are inverted | +0.0021 | +0.0024 | +0.0031 |
| the two best hospitals lie crudely | **-0.022** | **-0.080** | **-0.020** |
| the three best hospitals lie crudely | **-0.739** | **-0.739** | **-0.029** |
| one hospital knows the reference labels, and stays near the median | **-0.078** | not measured | not measured |

**The gain depends on which images are the validation set.** Over twelve disjoint draws (`-validation-from`) the settled gain was 0.0033 to 0.0065, and 0.0051 on average.
The worst of all orders always gained something, but only 0.0007 to 0.0039, and it reached our aim of 0.003 in four draws of the twelve.

Without a validation set the consensus has 0.7323, which is below the best single model. With half of the hospitals shifted it falls to 0.7238.
If each shard has only five of the eight, it falls from 0.7275 to 0.6434, because shards then follow different majorities.

On a synthetic single-label task of ten classes, the consensus has an accuracy of 0.591 where the best site has 0.504. With very confident models the figures are 0.772 and 0.625.
No single fault cost more than 0.011 there. These run in every `go test`.

## Where we changed the prototype

1. **Fewer than three voices give the exact weighted mean.** The prototype's cap and clamp do nothing with two voices, as it claimed. But it rounded a pool to a byte
   first, so two clinics would have got labels in steps of an eighth of a logit.
2. **The one voice that is wildly far off is set aside before the medians are used.** We had assumed that a dropped voice does no harm. It still shifts the
   medians, to which the others are clamped. A crude clinic cost up to 0.0031 on the real models that way, and 0.074 of accuracy in the single-label task. Both are now 0.
   Thresholds of 2, 3 and 4 times the usual distance did about equally well in NumPy, and none changed the result with no fault. Only one voice is set aside,
   because liars who could remove several honest voices would become the majority.
3. **A model that is hardly better than a guess is never skilled.** In the prototype, broken models that were scored first were their own bar. Five of them then cost 0.45.
4. **With two judges the bar is the worse of them.** The prototype took the better, so one liar could set the bar for the first honest hospital.
5. **The bar counts as 930 at worst, and not 950.** See the next section.
6. **Every voice is a pool of one or more uploads,** and is rounded and sits out by the same rules. Small exchanges of clinics thus get the same protection as hospitals.

## Settings that we tried

We tried some 65 settings of the weights on four draws of the validation set, and checked six of them on the eight other draws. These are the means of the eight.

| weakest bar | weight at the bar | cases at which a class's own loss counts half | settled gain | gain in the worst order | highest cost of a crude hospital |
| --- | --- | --- | --- | --- | --- |
| 950 | 32 | 20 | 0.0052 | 0.0015 | 0.0070 |
| **930** | **32** | **20** | **0.0051** | **0.0027** | **0.0069** |
| 910 | 32 | 20 | 0.0047 | 0.0030 | 0.0070 |
| 910 | 32 | 100 | 0.0049 | 0.0034 | 0.0079 |
| 900 | 64 | 20 | 0.0047 | 0.0032 | 0.0070 |
| 900 | 64 | 100 | 0.0049 | 0.0038 | 0.0077 |

We kept 930, because the first round passes and the settled state lasts. A prior of 100 cases suits these models, which all learned from the same data. We expect it to hide
a site that is weak in one class, but did not measure that. On the first four draws, capping weights at four times the median instead of two gained 0.001 more. It also raised the cost of the liar who knows the
reference labels from 0.073 to 0.103, so we kept two.

## What it costs

### The fit

A fit must equal the search over all 7,936 calibrations, and rounding leaves the cost with local minima, so it cannot walk downhill. It skips ranges of offsets by a bound
instead (`internal/consensus/scoring/fit.go`). A model of 2,000 items and 14 classes takes 0.7 to 0.9 ms, and one of pure noise 3 to 4 ms.

### A read

These are from `go test -run '^$' -bench Read ./internal/consensus/blend` on a busy, shared 32-core machine, for 500 items of 14 classes. They leave out the reading of payloads from disk.
`GODEBUG=cpu.avx512f=off` and `cpu.avx2=off` select the slower kernels.

| shard | AVX-512 | AVX2 | plain Go |
| --- | --- | --- | --- |
| 50 clinics in 12 pools, from nothing | 0.24 ms | 0.64 ms | 1.9 ms |
| 14 hospitals and 620 clinics, from nothing | 1.8 ms | 3.0 ms | 9.5 ms |
| the same, after 21 replacements | 0.21 ms | 0.50 ms | 1.7 ms |

A pool's sums are 63 kB, so twelve pools on 4,000 shards would be 3 GB. The cache therefore keeps a shard's voices only if it changes little between reads or is very large.
It leaves out pools of two to seven uploads, and gives voices at most 256 MiB, apart from the labels. At 0.4 times the full rate, a node's heap had 103 MB of voices under
`headline.toml` and 204 MB under `lanternway.toml`. That was before hospitals' voices were kept too.

### A cluster

[docs/performance.md](earlier-benchmarks.md#the-cost-of-the-consensus-rule) has every run. On a machine without AVX-512, the headline rate held in all six runs, and the second sitting took 23% more processor time and 0.35 GB more
memory than an earlier commit. **`lanternway.toml` did not keep its p99 under a second at full rate.**

Our wrong guess was to write only AVX-512 kernels, because the development machine had them. The machine that we measured on did not, and ran the vote in plain Go.
With AVX2 kernels for the byte operations, the servers' processor time under `lanternway.toml` went from 990 to 1,194 s down to 815 to 888 s. That was another sitting, and other changes came between.

| part of the servers' time under `lanternway.toml`, without AVX-512 | share |
| --- | --- |
| all of the blend | 25 to 28% |
| of which adding uploads to their pools, in plain Go | 10 to 11% |
| of which reading their payloads | 7% |
| of which the vote | 5% |
| unpacking uploads and validation predictions | 15 to 16% |
| requests to score a model | 9 to 10% |
| of which fitting and recording | 3 to 4% |

The hospitals wait longest. [processor-time.md](processor-time.md) says why, and what has since been done about unpacking and the addition.

## What is left

- A liar that tunes its values to the vote, or knows the reference labels, still does harm. In NumPy, even one clinic that was alone in its pool and knew the reference labels cost 0.03.
- A class with fewer than five positive cases in the validation set is not calibrated. The learning study shows that such a class is ruined if every hospital is shifted.
  Fitting only an offset for it might help, and has not been tried.
