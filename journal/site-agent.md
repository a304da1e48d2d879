# The site agent

**A clinic runs one command, which keeps a fixed backbone and learns only a linear head, from its own cases and the consensus.** Cases that no uploaded model has seen decide how far the consensus is trusted, and whether a new triage model is kept.

## The problem

Each of 620 clinics needed someone to write a program and look after it, and nothing brought them the images. In an earlier trial, not repeated here, DenseNet-121 on two threads took 2.1 hours for an epoch on 100 shards,
so four epochs were always stale. And the examples' recipe could make a hospital worse.

## The learner

| choice | why | what was not built |
| --- | --- | --- |
| The head fits the consensus by least squares on logits | That needs only a matrix of sums, made once a round. The nine or ten fits of a round then cost the same for 100 shards as for one | Cross-entropy on the reference items, which reads 200 MB of features at every step of every fit |
| A fixed quarter of the patients is held out of all that is uploaded | A site's uploads come back in the consensus. With cross-validation, a lone site would be taught its own test labels, and be told that the exchange had helped | Cross-validation, which would judge with all the cases. This was reasoned, not measured |
| The triage model is the chosen recipe fitted to all the cases, and is never uploaded | A clinic with 40 cases cannot spare 10 | |
| The newest head is uploaded, even when an earlier one is kept for triage | A head that was lucky on a few held-out cases may never be beaten. Uploading it would age the site out, or claim a generation that it has not seen | |
| Rounds are spaced by time | A generation ends only after uploads. Agents that all waited for the next one would wait for ever | Learning once every few generations |

`python/tests/test_agent_network.py` runs four agents, with five memberships in two exchanges. The images are scikit-learn's digits as PNG and DICOM, the ECGs are made up, and the backbones are random.
One run, on 300 test items; "alone" is the same agent with all the same cases and no consensus:

| site | cases | measure | alone | in the exchange |
| --- | --- | --- | --- | --- |
| hospital, digits | 480 | accuracy | 0.983 | 0.983 |
| clinic | 48 | accuracy | 0.857 | 0.960 |
| clinic at 256 kbit/s, killed and cut off | 48 | accuracy | 0.823 | 0.937 |
| hospital, ECG | 400 | AUROC | 0.976 | 0.978 |
| clinic, ECG | 32 | AUROC | 0.894 | 0.967 |

No real X-ray or pretrained backbone has been through it.

**The examples' recipe** gave the consensus a fixed weight. On digits, a hospital that joined after one very weak clinic fell from 0.952 to 0.639 with the forest, and from 0.955 to 0.813 with the network.
They now try several weights, with 0 among them, and `examples/tests` requires the hospital to lose no more than 0.01.

## The items

- **Zip files on any web server.** The coordinator stays out of it: a clinic's images are a thousand times its uploads. Every file is checked by the manifest, so the archives need no hashes of their own.
- **The validation items are pinned apart from the index,** because a validation set can be replaced and the index cannot.
- **A further file of an item** is a line with the asterisk that `sha256sum` allows. That tool still checks everything, and an older client refuses the part, since it counts too many lines.
- **An unreadable item gets its shard's median.** An upload cannot leave a row out, and a new kind of value would have changed the blend. The cost is that one row of the site's voice says nothing. Beyond a tenth of a shard, the shard is not sent.

## Dating a model that somebody copied in

It gets the generation in which the agent first sees its content. The file's time would be stricter, but copying changes it, and a box's clock can be years out.
So an old model counts for one staleness bound, and never again. A fixed model is the site's own word, as every generation is.

## Two hangs

- **Ctrl-C.** `submit` set a `threading.Event`, which takes a lock in Python code. An interrupt just there left it held, and `close` then waited for it. The spool's lock could be left held too, by a generator that the traceback kept alive, and `close` waited for the sender that waited for it.
  The signal is now a `SimpleQueue`, and `close` waits 2 s at most. The test raises the interrupt at every line of those steps in turn, so it does not rely on luck.
- **Fork.** The child could inherit a lock of SQLite's from a thread that it does not have, and its record of the parent's file locks. A fork now waits until no thread is inside SQLite, and the child closes the connections that it inherits.
  A lock of OpenSSL's or of the resolver's could still be inherited; we have not seen that.

## What it costs

These figures are from before each export was tried, which [adds a little](bugs/SITE-12-backbone-replaced-in-a-round.md).

`python -m lab.agent_cost` in `python/`: 100 shards of 500 JPEGs of 224 pixels and 7 kB, 14 classes, 2,000 validation items and 250 cases. The backbone has MobileNet's layers and 1,024 features, with random weights.
The agent had two cores of an AMD EPYC server and used the coarse step. This is one run. Other work overloaded the machine during the first turn, so that wall time is an upper bound for these cores.

| turn | wall time | processor | up | down |
| --- | --- | --- | --- | --- |
| the first | 584 s | 703 s | 0.39 MB | 358 MB |
| a later one that learns, twice | 11 s, 10 s | 17 s | 0.38 MB | 0.39 MB |
| one with nothing to do, with the program's start and a new connection | 2 s | 2 s | 2 kB | 6 kB |

Learning itself took 4.3 s. Memory peaked at 212 MB, in the first turn. The method cannot see below 200 MB, which a child inherits from the measuring process. The items took 360 MB of disk, and the saved features 244 MB.

The guide's other figures are arithmetic: bytes at 32 kB a second, and a day of 12 rounds and about 370 idle turns. No ARM box was measured, and no whole day was run.

## What an independent check found

Following the guide led to a receipt. But three faults gave wrong results while `status` said that all was well, and each now has a test:

- A change to a module that the model imports began a new revision with the old predictions, because Python keeps what it has imported.
- A vendor's probabilities were uploaded as logits.
- A worse backbone replaced the triage model, because the kept head did not fit it and so nothing was compared.

An archive could also inflate to gigabytes in memory, and a damaged record made a stale model new. Both are mended.
The agent still misses a change to weights that the model's file does not name and `files` does not list. Deleting the record still makes a model new.

The check also read the network test, and found it too weak. Its audit passed after six pending uploads were deleted from a spool and a later model overtook them.
No kill had to meet a pending upload, and "no worse" for a hospital allowed 0.01. Now:

- **Every upload that was ever spooled is accounted for.** The spool's row numbers must have no gap, and every row that was there after a kill must still be there.
  Each has one receipt for its own digest, which the cluster knows, or is `superseded` with a later revision's receipt for its shard. No other refusal is allowed.
- **One further kill waits for an upload in flight,** and the test fails unless that is still unanswered afterwards.
- **A hospital may lose 1/300,** which is one test item's worth.

The test passed its one run in this form, in 135 s on a busy machine, and the agent needed no change. All 370 uploads had receipts, and neither hospital model lost anything.
It still does not show that a pass resumes under the same revision after a kill.

## After the fixes of SITE-1 to SITE-38

Each has its file in [bugs/](bugs/). An independent check then ran the agent beside three nodes, and beside six in three zones, through 42 rounds of kills and 47 of pauses, and ended it 50 times.
The spool's receipts equalled the cluster's, 6,198 reads had the right values, and no version went back. Lost uploads were sent again. An agent that was updated from 33f31e5 sent what it had spooled,
and kept its record and its exported model. The guide for clinics led from a fresh wheel to receipts. Real systemd, Windows, compressed DICOM and real power cuts were not tried.
