# Scoring a patient

A clinic ended up with an ONNX file and no way to use it. The readers of DICOM and WFDB were private, the docs named no threshold, and software that omitted the normalisation got an AUROC of 0.83 for 0.93 with no error.

## Thresholds

| option | verdict |
| --- | --- |
| From the site's held-out cases | They are ten to a hundred, and most classes have under three. |
| The validation set's empirical quantile | About half of such thresholds fall short on new cases. |
| The highest case whose rank gives 95% confidence, as for a tolerance limit | Chosen. It assumes no distribution, and it says by itself when the cases are too few: 29 for 90%. |

The node already has the predictions when it scores a triage model, so the thresholds come with that answer, and a contest's answer serves for its winners. They cost no further request.

A threshold tells up to 8 bits about the validation labels, where a contest tells 2. So the sensitivity is unset by default, and the node gives no specificity. The agent works out the share of validation items that it would flag, which needs no label.

Thresholds are kept by the model's weights, outside its file. In the file they would change its digest, and a kept or approved model would have to be written again whenever the operator changed the sensitivity.

## The omitted normalisation

Software that follows the guide normalises, and must go on getting the same. The file has one input, so only the values can tell the two kinds apart.

| option | verdict |
| --- | --- |
| Fold the steps into the graph | Software that has the constants in its code would normalise twice. |
| A second file that takes 0..1 | The first file would still lose silently. |
| Give NaN for an image within 0..1 | `NaN > threshold` is false, so careless software would flag nobody. |
| Fail on such an image | It would stop sound software that warms up with zeros or `rand`. |
| Normalise such an image in the graph | Chosen. It is added only if the site's own images show the difference. |

These were weighed by reasoning, and only the last was built. With ImageNet's constants a normalised grey image is known exactly, by its channels. With a mean of 0.5, a bright image stays within 0..1, so a site that has one gets no such step.
What remains is a normalised image with far less contrast than any that was tried, and records with `mean` and `std` alone. No design can tell those from their values.

## The watched folder

A separate list of scored files could disagree with the table after a kill. So the table is the only record: each row has the file's stamp, and a torn last row is cut off and scored again.

## Measurements

Twelve synthetic clinics ran real agents at a sensitivity of 0.9, each with about 120 validation cases of two classes. On 1,500 new patients each, the 24 flags found 0.919 to 0.973 of the cases, with a median of 0.951.
In one further run at 0.7, a flag found 0.69 of 400 new cases. One threshold in twenty may fall short, and 400 cases measure it only to 0.02.

These are the seconds from starting `predict` to its exit, in five runs on three cores of a busy machine. The images had 2,040 x 2,040 pixels, and their model 50 MB. The record's model was small.

| file | at first | without importing `onnx` |
| --- | --- | --- |
| PNG | 1.45 to 1.70 | 0.92 to 1.04 |
| DICOM | 1.55 to 1.94 | 1.03 to 1.20 |
| WFDB | 1.88 to 2.23 | 0.91 to 1.18 |

That import served only to look for external weights, which a file with a digest that the agent has noted cannot have. With it, 300 small images took 7.5 s, and 80 records 3.2 s.

## A check of the installed program

The agent came from the bundle, and its models had learnt from published features. The model's own evaluation was ONNX Runtime on arrays that no code of the agent had read.

| | PNG | DICOM | WFDB |
| --- | --- | --- | --- |
| the largest difference of a probability, among 1,000 new patients | 8e-7 | 4e-4, from rounding to 12 bits | 6e-7 |
| the sensitivity in two classes, with 90% set | 0.944 and 0.935 | the same | 0.894 and 0.967 |
| from the start of `predict` to its end, with ResNet-18 on two cores | 0.9 s for 1,024 pixels | 1.1 s for 2,048 | not timed |

The 0.894 is from about 400 cases, so its standard error is 0.015, and a threshold may miss in one class of twenty. Six further seeds gave twelve figures from 0.909 to 0.992.
