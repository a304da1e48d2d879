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

TABLE

## What is left

A feature has 256 levels between its lowest and highest value in the part, and deflate packs that into 5.6 bits. Fewer levels were not tried.
On the slow link a shard takes 6.3 s, of which its bytes need 5.6. After an outage the agent rests for 30 to 60 s, which is most of the trial's remaining time.
Each site still runs the backbone on its own cases, and must be sent the backbone: 45 MB for ResNet-18, which is now more than twice the features.
