# A reading of the consensus rule's server code

An independent reader, who had written none of it, read the server's side of the consensus rule for ways to give a wrong answer. The reading found none, but it
found that a data directory and a backup from before the rule were not refused in time, and both now are.

## What was read

The reading was of commit 6af3f28, and was brief. Apart from the tests named below, a suspicion that is called cleared was cleared by reasoning alone.

- `exchange`: scores, calibrations, weights, pools, validation sets, predictions, quality, warnings, samples, and what they changed in commands, loading and the state hash.
- `state`: the rows, the encoding of a receipt, the store and snapshots.
- `blend` with its cache and running sums, `scoring`, `quality`, `delegate` and `activity`.
- `node`: scores, versions, exports, quality, the census and the sharing of activity. The routes and their roles in `api`. The stream and the verification in `export`.
- The changes to the code in the twelve commits up to ad74d02, where they concern overrides, rollback markers, backups and the replacement of a damaged state.

## Findings

### A data directory from before the rule was opened, written to, and then met with a panic

Only the saved state's format had been raised, and a state has no format until it is first flushed. We ran a one-node cluster of 4ee6a8a, created an exchange, and stopped it,
once cleanly and once with SIGKILL. Both times the new release opened the directory, won an election, added a segment to the log, and then panicked on an entry with a renamed field.
A flushed state would have been refused, but only after the payloads and Pebble had been opened and the ballast written.

The log's format is now 2, and `serve` checks it before it opens any store. With the real binaries, the old directory is refused in one sentence and every file keeps its checksum.
`TestADirectoryWithAnEarlierLogIsRefusedUntouched` in `server` failed before the change.

One thing is left. 4ee6a8a does not look for logs of other formats, so on a new directory whose state has not been flushed it sees an empty disk, and adds a segment whose name ends in `.log1`.
The new release then refuses to start, and names that file. Releases since then refuse a log of any other format.

### A backup from before the rule was called whole, and a new history was declared for it

`logitx verify FILE` and `logitx restore` checked only the checksum. The refusal came from `logitx create --backup`, which is after the operator has been told to stop the old cluster.
Both commands now refuse a backup whose state has another format. `logitx backup` still saves one, so that a newer binary can back up an older cluster.
`TestAFileWhoseStateHasAnEarlierFormatIsNotUsable` in `backup` failed before the change.

### The test of saving and loading did not send the new commands

`TestSavingAndLoadingChangeNoOutcomeAndNoHash` had no hospitals, kept no predictions, and never recorded quality, replaced a validation set or capped a site.
It now does all of these, and it also compares the scorecards, since the bar and the pools are neither saved nor hashed. It found no defect.
It fails with each of three planted ones: not setting the bar after an amendment, not recounting the hospitals after one, and not loading the trend.

## Suspected and cleared

| Suspicion | Why it is not so |
| --- | --- |
| A node that restarts has another bar than one that did not. | The bar is set again at each tick, amendment, replacement and hospital's score. A clinic's score is passed over only while no clinic is a judge. |
| The cache of a site's weights confuses revision 0 with having no score. | A frame of revision 0 is refused. |
| A calibration is dropped while a list names it. | It goes in the step that forgets the last era which can name it. Until the next save, about 2 s later, that era's lists can still be read from the disk. They are past the horizon, and their labels are refused as `too_old`. |
| An id is given to two calibrations. | Ids only rise, and jump with the history. A new score shares only the id of a score that is still kept. |
| A pool's kept sums give other labels than a fresh blend. | Members are compared as whole records, calibration included. Those that leave are subtracted before the base changes, and a change of base alters no rounded mean. |
| A sum overflows. | A weight is below 2^32, a list has at most 2^16 uploads, and a list of more than 8 half-lives is refused. |
| Floating point or the order of a map reaches the replicated state. | AUROCs and findings are worked out on one node and enter the ledger as integers. The rules only look up the map of regions, and never walk it. |
| One site's predictions make every leader's inspector panic. | Their length is checked by the rules, a peer is used only if it has at least as many items, and a replacement of the set clears them all in one step. |
| One site grows the state without bound. | It has at most eight scores and one row of predictions, and its calibrations have a share of its quota. |
| A site is told something that follows from the labels, other than its weights. | Its warnings use no label and no calibration. The routes for quality are the administrator's, and those for calibrations and exports are closed to sites. [The known channels](protecting-validation-labels.md) remain. |
| A rollback marker that was surrendered is written again as a valid one. | It is written with the trust that the node has then, which is none. |
| A second override makes a node discard commits. | A node that the new lineage does not descend from, or whose log goes past the fork, keeps its ledger. |

## Noticed and left

- A request for a score takes the validation set before it reads its body. If an override gave up that set, and another was given the same serial, all before the body ended,
  then that one model would be fitted to the wrong labels. We did not reproduce this, and a later reading found that it [cannot happen](inventory.md).
- Each hospital's score sets the bar again from every site, and so does each clinic's in an exchange with fewer than three scored hospitals. That is work for the ledger
  in proportion to sites times classes. That has since been [mended](minorities.md).

## What was not read

The assembly kernels and the tables of `blend` and `scoring`, the packages `census` and `schedule`, the files that `export` saves, the dashboard, the clients and both checkers.

A script checked the 307 relative links in the Markdown files, with their anchors. All resolved but four, to `real-predictions.md`, which had not yet been written.
