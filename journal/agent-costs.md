# A hospital's time and a clinic's bytes

## Predicting

The agent of 14aac4f5 decoded one image at a time, and gave all its threads to that image's inference. Now each thread takes an image of its own from start to end. With a GPU the threads only decode, and the model gets batches.
That path has been run only with the processor standing in for the GPU.

These are images a second, for ResNet-18 on JPEG files of 1,024 pixels, on three cores of a busy machine. The bare loop has three threads too, resizes in 8 bits, and checks and saves nothing.

| agent | its rate | 14aac4f5 | bare loop |
| --- | --- | --- | --- |
| in parallel | 111, 105, 105 | 69, 69, 70 | 132, 119, 130 |
| and with two fewer copies of each image as floats | 114, 105, 96 | 70, 59, 52 | 122, 129, 115 |

That is 81 to 93% of the bare loop, against an aim of 90%, and the second change is lost in the noise. Resizing in 8 bits should close some of the gap, but would change every model's outputs.

Before its first prediction the agent also looked for every file, parsed every listing for ECG records, and asked its database about every item. To remember the complete shards on disk would not have helped the first run.
It now looks for a sample of each shard's files, and remembers the shards that are in doubt.
With 2 million files in memory, a new site had its first predictions after 3.1 and 3.5 s. An earlier experiment gave about 100 s for 14aac4f5.

## A clinic's link

A node cannot send labels as a difference: it keeps a replaced upload for 30 minutes, and a clinic comes back after two hours.

| option | outcome |
| --- | --- |
| Fetch a sample, and skip the rest if it has changed little | The model would have older labels, and less time to be offline. Not built. |
| A hash for each block of 32 values | By arithmetic, a change of 1% touches 27% of the blocks. Not built. |
| A sketch with sums of 32 bits, at first sized for a change of 2% | It saved nothing. One further clinic changed 2.4%, so the first sketch failed. |
| The same, at first as large as is worthwhile | 224 kB a round |
| **Sums of 24 bits** | 179 kB. Values that fit by chance made up to 25% of the sketches fail, until the decoder tried small differences first. Now 2 to 4% do. |

These are kB through `logitx link`, in one run. The clinic has 100 shards of 14 classes and a drive with 4,000 archives. Fourteen hospitals and five clinics teach it, with real networks' predictions (INQUIRELAB/casp-chestmnist) plus noise.

| turn | 14aac4f5, down and up | now |
| --- | --- | --- |
| idle | 7, 21 | 7, 2.5 |
| a round after a further clinic's upload | 326, 274 | 179, 262 |
| a round after one hospital's new model | 329, 278 | 360, 263 |
| a round after all hospitals' new models | | 332, 261 |

By arithmetic, a day of twelve rounds had about 370 idle turns, and now has about 60. It took 17.6 MB, of which sending the shards only once saves 6.9, resting longer 3.0, and sketches 1.8.
That leaves 5.9 MB while only clinics change the labels, and about 8 MB if hospitals bring new models in every round. Near the break-even, sketches that fail cost a tenth more than whole labels.

The small copy of the trial in [student.md](student.md), at 96 pixels in place of 224, took 3.5 MB in place of 37.6.
