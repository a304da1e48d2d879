# Published features

A clinic fetched 360 MB of images, three to five hours on its link, only to run the operator's backbone on them.

## Who computes them

| option | verdict |
| --- | --- |
| ONNX Runtime in the Go binary | It needs cgo, so the binary would no longer be static. |
| An interpreter of ONNX in Go | The careful readers of DICOM and WFDB would have to be written twice. Any difference would put the reference items and a clinic's cases on different scales, with no error. |
| `manifest pack` runs `logitx-site features` | Chosen. One code reads the items and the cases. Go still packs and pins. |

## What is pinned

The small copy of the images is a second reference set, with a manifest of its own and three digests in the ledger. For features, that would have meant a file and a hash for each item. The hash alone is a tenth of an item's packed features.

The features have one index instead, and the ledger has its digest. The index names each part's features by the digest of that part of the manifest. So an index that is out of date, after an append or a restore, can only lack parts.
Archives are named by their content. The web server can therefore hold two backbones' features while the sites change over.

## Who takes them

A site takes them by itself if its backbone's digest, output and preprocessing are the index's. It decides for each part, so a site that has half of its images fetches only the features of the rest.
A flag was the other choice. But the clinics that gain most have nobody to set one, and the results are the same either way.

Choosing by itself has a trap. If the operator pins the next backbone's features, every clinic would find that they do not fit, and begin to fetch images. So a site stays with the last index that fitted.

## The checks that needed an item

The agent compares a clinic's files with the reference items, to catch other units, leads, rates and resolutions. A site with no cases also tries each new model on them.

| option | verdict |
| --- | --- |
| Skip those checks | An ECG in microvolts would get a score. |
| Publish eight real items | Eight DICOM files can be larger than all the features, and the operator may not be allowed to hand any out. |
| Publish figures, and teach each check to take them | Five checks would each have two forms, and the trial would still need an input. |
| Publish 34 quantiles of each channel, from which the site makes a file | Chosen. The checks are unchanged. A record's leads are sampled at the same moments, so the laws of the limb leads still hold. |

## What it gains

`python -m lab.feature_cost resnet18.onnx` ran once, with ResNet-18 at 224 pixels, 4,000 reference items, 1,000 validation items and a clinic of 60 cases. The films are made up and compress to 5 kB, so the AUROCs show only that one byte loses nothing.

| | images | features |
| --- | --- | --- |
| received, with labels, HTTP and TLS | 25.10 MB | 1.95 MB |
| an item, packed | 5,020 bytes | 358 bytes |
| the time that those bytes need at 256 kbit/s | 784 s | 61 s |
| AUROC on 1,000 new films, with the clinic's cases | 0.8158 | 0.8175 |
| the same from the consensus alone | 0.8165 | 0.8164 |

The clinic with features was behind 256 kbit/s and 600 ms, and was cut off for 20 s in every 60. It had a model from two shards after 45 s, and every receipt after 556 s and nine outages.
By that rate, 100 shards and 2,000 validation items are 19 MB, or 11 minutes of the link. Packing took the operator 226 s on two busy cores.

## What is left

A feature has 256 levels between its lowest and highest value in the part, and deflate packs that into 5.6 bits. Fewer levels were not tried.
On the slow link a shard takes 6.3 s, of which its bytes need 5.6. After an outage the agent rests for 30 to 60 s, which is most of the trial's remaining time.
Each site still runs the backbone on its own cases, and must be sent the backbone: 45 MB for ResNet-18, which is now more than twice the features.
