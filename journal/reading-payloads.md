# An independent reading of the life of a payload

We had the code that stores, repairs, frees and gives up payloads read by someone who wrote none of it, looking for lost data, wrong
answers and wedges. The reading found no way to lose a receipted upload or to give a wrong answer, and three ways to get stuck.

## What was read

At d8ef578, in full and without their tests: `payload`, `copies`, `inquiry`, `machine`, `exchange`, `node`, `diskspace`, `diskwatch` and
`integrity`, and the Python client's spool, backlog, sender and lanes. Of the code that they join: the saved rows and windows in `state`,
the cache in `blend`, `server/restore.go`, `api/uploads.go`, and the parts of the ledger that ask whether a node is whole, change the
membership and override a lost majority. Three later changes were read as differences: one site is enough to end a crowded generation,
a save is given up only when its owners make no progress, and the ballast lies beyond the end of its file.

## Findings

### One bad sector kept a sole voter from ever serving

Two rules were each right. A copy that cannot be read is never declared lost, and a sole voter is not in sync while a payload is missing.
Together they stopped everything. The survivor of an override, with one unreadable upload among 200, still refused every request after
three minutes. No generation passes while nothing is accepted, so the upload would never have expired, and a site could not send it again.

A sole voter without zones now does not wait for a copy that it has and cannot read. It still waits for one that it lacks, it still says that it
cannot read the copy, and nothing is declared lost. We did not extend this to other nodes, because a removal or a handover gives up
another node's copies on the strength of their being whole.

Test: `TestABadSectorDoesNotKeepTheSurvivorOfAnOverrideFromServing` in `internal/payload/replicate`.

### An unreadable copy that nothing needed was never forgotten

The scrub also reads records that are dead and not yet swept. No peer is asked for those, and a file is swept only once an eighth of it
is dead. So one bad sector under a dead record left the cluster unhealthy, and was read again every second, for as long as the rest
of its file lived. In a quiet exchange that is for ever. The retry now forgets such a copy, under the same conditions as a sweep.

Our first fix swept every file with a faulty copy. We dropped it: on a disk that fails all reads, each sweep would have failed to read its
index, and gone through the whole table in its place.

Test: `TestAnUnreadableCopyThatNothingNeedsIsForgottenAmongLiveOnes` in `internal/payload`.

### Removing a dead node could wait for a loss that waited for the removal

An upload is not declared lost while a member is silent, and the operations guide said to remove that member. But a removal waits until the nodes
that stay hold every upload. Once one of them had restarted, `node remove` ended with "context deadline exceeded" each time.

We kept the wait, since the dead node may have the last copy, and a removal asks for no confirmation. The other option was to let the
request write off the silent node's disk, as an override does. A mistaken removal of a node that is merely down would then be final. The refusal now
names the nodes that lack uploads and the way out, which is to start the dead node with an empty disk. The guide says the same.

Test: `TestARemovalThatWaitsForALostPayloadSaysHowToGoOn` in `internal/payload/replicate`, which also takes that way out.

## Suspected and cleared

| Suspicion | Why it is not a defect |
| --- | --- |
| A node that restarted or took a snapshot gets another state hash | `TestSavingAndLoadingChangeNoOutcomeAndNoHash` now runs 18,000 random commands through the real store, with losses, withdrawals, quotas, crowding and shared payloads. It found no difference, and it catches each of three planted omissions of a save. |
| An upload that is sent during a round is declared lost | Its copies are seen by the first or the second answer, or its record strikes it off. |
| A node stays written off after it has rejoined | It can vote or count as a holder only after a readmission, which clears the mark. |
| A withdrawal frees a payload that another receipt, an export or a backup needs | Each receipt is a use of its own, and collection is postponed from before the list is read until it is pinned. |
| Cached sums need a payload that was withdrawn or lost | The blend starts again when a subtraction fails. |
| A node that replays its log collects a payload before the entry that needs it | A copy's stamp is never much older than that entry. |
| One upload over the quota starves the other shards in the Python client | They wait behind it, but for no longer than the 30 minutes that the guide promises. |

## Followed up afterwards

Another engineer took up three of the suspicions that this reading had left. All three were real.

### Disks that something else had filled cost the shards their labels

With 1 GiB too little on each disk and eight small uploads, the generation went from 1 to 11 in six seconds, and shards were emptied for nothing.
A node now asks the others how much each must free, and how much of that the crowded exchanges' payloads could give. If that would not make room on enough nodes,
the refusal is not recorded, and `status` says that waiting will not help. We stop the generations as well as the emptying, since otherwise the first upload
after the shortage would expire all the others on its shard.

One exception is deliberate. If no node is in sync and the leader has no room for repair, uploads still expire whatever has filled the disks.
Nothing is served in that state, and expiry is the only way out of it that needs no operator. It can cost labels that an operator who freed space would have kept.
That exception was too narrow. Once the leader had got in sync, the generations stopped, although the nodes that still lacked uploads could be a majority.
Torture's `zones/full-disks/6` (seed 1376063182) found it, once with two of six nodes in sync and nothing served. Now any node that lacks uploads and has no room for repair
records refusals, provided that some shards take no uploads. The price is that one such node, on a cluster whose disks are all full, can cost labels that were still being served.
A program that goes on taking what the nodes free also still costs labels, until too few uploads are left to make room.

Test: `TestNothingAgesWhileSomethingElseFillsTheDisks` in `internal/payload/replicate`.

### `status` did not say why rebooted nodes stayed out of sync

A payload that is unreadable on one node and absent from all the others does keep them out, and we left that so, since the copy may yet be read.
`status` now names the node, the file and the way out, and no longer promises that the cluster resumes by itself.

Test: `TestStatusNamesTheUnreadableFileThatHasTheLastCopyOfAnUpload` in `internal/payload/replicate`, which also takes that way out.

### A backup whose pins came after a withdrawal ended well without the uploads

With pins in time, a backup and an export keep all of a site that is withdrawn meanwhile, with zones or without, and the backup restores.
With the pins held up by a cut link, the export failed and could be retried. But the backup ended as if whole, without 128 of its 512 uploads.
The command would have refused to save it, unless it was given `--allow-missing`. The node now fails a backup that lacks an upload which is no longer live,
and the command takes another. Waiting for the pins was not chosen: a peer that is cut off frees the uploads all the same.

Tests: `TestAWithdrawalTakesNothingFromABackupOrAnExportThatHasBegun`, which fails if no pins are sent, and
`TestACopyWhosePinsComeAfterAWithdrawalFailsAndCanBeTakenAgain`, both in `cmd/logitx`.

## Suspected, with no test

- A withdrawal saves again every window that has one of the site's payloads. We did not measure that pause with 30 minutes of the highest load.

## Not read

The rest of the ledger and of `state`, the limits on callers, `logitx node salvage`, the Go client, the lab and the simulation.
