# Audit weights, and the order of arrival (superseded)

The first consensus rule was a weighted mean, in which each model's weight came from its uncalibrated loss, measured against the best model so far.
It was replaced by [calibration and a vote](consensus-rule.md), because one site could ruin it.

This entry is kept as it was written, in the words of that time: the audit set is now the validation set, an audit weight is a quality weight, and evidence is positives.
Its figures are those of the old rule, and its command has changed. [real-predictions.md](real-predictions.md) has the same models under the present rule.

| what this entry left open | what became of it |
| --- | --- |
| a heavy site that is honest only on the audit items | it is outvoted and named, given enough hospitals on each shard |
| audit labels that have gone out of date | the operator can replace the validation set |
| probing | a site is no longer told its loss, three of its models are scored in a generation, and no one site sets the bar |
| not being scored | such a model inherits its site's last score, or else has a quality weight of 0 |
| the order of arrival | it still matters a little until each site's second model; the cure below lives on as a bar of 950 at worst |

## The problem

A model's audit weight is `128 * exp(-50 * (loss - bar))`, with losses as a share of a guess's.
It is fixed when a receipt is issued, because a version's labels must follow from its list for ever. At first the bar was
the best loss seen so far. So whoever came first was the best, and kept 128 beside a far better model that came later and also got 128.
In the worst order every sound model has the same weight.

The research notes scored all models at once and got 0.7395 on real predictions, against 0.734 for the best single model.
An equal mean of the eight gives 0.7322, which is below it. So the order could decide whether the exchange is worth joining.

## The check

Eight real chest X-ray models (25,500 images of ChestX-ray14, from INQUIRELAB/casp-chestmnist) are sites on three real nodes, with two copies
inverted and one with its classes reversed. The first 2,000 rows are the audit set; the score is the macro AUROC of the published labels on the rest.
Each model gets all its receipts before the next is scored. All figures below are our own.

```sh
PYTHONPATH=examples .venv/bin/python -m network.real_predictions chest_xray_8_designs.npz \
    --order 8,9,10,7,6,3,5,4,1,2,0 --order 8,9,10,5,6,7,3,0,2,4,1
```

| | bar: the best so far | bar: that, or 0.903 if lower |
| --- | --- | --- |
| best single model | 0.7339 | 0.7339 |
| median real model | 0.7000 | 0.7000 |
| consensus with no audit set | 0.6847 | 0.6847 |
| as in the file, the broken ones last | 0.7402 | 0.7393 |
| best first | 0.7397 | 0.7394 |
| worst first, the broken ones leading | 0.7339 | 0.7389 |
| the worst of all orders for the first rule | **0.7324** | 0.7390 |
| the worst of all orders for the second | 0.7348 | **0.7385** |
| 20 random orders: least, median, most | 0.7333, 0.7365, 0.7394 | 0.7389, 0.7392, 0.7395 |
| orders that beat the best single model | 22 of 25 | 25 of 25 |

The two worst orders came from trying all 40,320 orders of the real models in a throw-away numpy copy of the rule, which gave the same four digits for both.
There, over 1% of orders missed under the first rule and none under the second. Commit d38f1e6 made the change; its parent has the first rule.

## The options

Weights from 1 to 128 span 0.097 of loss. All in the numpy copy, as the least and the median of 150 random orders. The "strong" columns are eight models of
the synthetic task on two seeds, the best with a loss near 0.80 and an AUROC of 0.823, to see whether a rule only suits these weak real ones (0.93 and up).

| the bar | real | strong, first seed | strong, second seed |
| --- | --- | --- | --- |
| the best so far | 0.7333, 0.7367 | 0.8326, 0.8420 | 0.8333, 0.8413 |
| **that, or 0.903 if lower** | 0.7387, 0.7393 | 0.8357, 0.8422 | 0.8340, 0.8414 |
| that, or 0.055 below the first sound model if lower | 0.7390, 0.7395 | 0.8382, 0.8423 | 0.8368, 0.8417 |

- **0.903** is where a guess gets weight 1, the least. Until some model is that good, the scale is absolute and the order means nothing. It is one constant and needs no state.
- **Headroom below the first model** is up to 0.003 better in the worst order of strong models. But it must remember who was first, and needs a further rule for when the headroom ends. We left it.
- **Weighing old receipts again** when the bar moves would be exact. It would also make a new version of every shard at each new best score, and end "a receipt's weights are fixed". Not built.

So for models better than 0.903 the order still matters, with the worst drawn 0.007 below the median, though no order came near the best single model's 0.823. It lasts
until each site's next model, which is weighed against the settled bar.

## What audit weights do not stop

In the learning study of that time, the first two cost 0.058 and 0.055.

- **A heavy site that is honest only on the audit items.** Unsolved. The operator's remedies are `logitx site cap` and `withdraw`, once somebody notices.
- **Audit labels that have gone out of date.** They favour models that have not adapted. An exchange's audit labels cannot be replaced; that takes a new exchange.
- **Probing.** No route returns the labels, but a site is told its loss to three digits, and may have any number of revisions scored. Moving one item's logit by 16
  moves the loss by some 0.01 or more, so a hostile site could read the labels off item by item (reasoned, not run), then set a bar that leaves everyone else with weight 1.
  The weights alone, which every list shows, would leak the same more slowly. Do not use labels that must stay secret from the sites.
- **Not being scored.** Such a model gets weight 1 and not 0, so that a site whose audit upload is late still counts. With a claim of 1,024 cases it weighs as much as a
  best model with 8. The evidence cap bounds that.
