# The journal

Each entry records one decision: the problem, the options with their numbers, what failed, and why one was chosen.
An entry describes its own time. [The manual](../docs/README.md) describes the present.

## The ledger

- [Main job](main-job.md): We measure counted uploads a second while the slowest 1% can be read within a second.
- [Versions as sets of receipts](versions-as-sets-of-receipts.md): The step that issues a receipt also makes its version, so there is no aggregation job.
- [Engine](engine.md): We use etcd's Raft unmodified, because it does no I/O and so can be simulated.
- [Payloads beside the log](payloads-beside-the-log.md): Raft orders only small records, and the predictions are synced on a majority first.
- [Generations](generations.md): Staleness is measured on the ledger's own clock, and not by versions or wall clocks.
- [Who holds a generation](who-holds-a-generation.md): A generation waits for the sites that it would age, and not for all that are enrolled.
- [Zones](zones.md): Larger clusters divide the payloads, and keep one ledger.
- [Balancing zones](balancing-zones.md): A zone makes up for a dead, slow or hot node by itself.
- [The cost of more nodes](cost-of-more-nodes.md): Nodes without a vote get the log in larger steps, and sync it seldom.
- [One ledger](one-ledger.md): One Raft group is enough for the national target.
- [State layout](state-layout.md): The archive is kept in volumes, so that new rows never fall among old ones.
- [State at national size](state-at-national-size.md): An expiry and a start share the processors, and rows are read as they are saved.
- [An expiry behind the step](expiry-behind-the-step.md): How millions of receipts expire with a pause of a tenth of a second, and with no new rule.
- [The seats of a filling shard](seats-of-a-filling-shard.md): Why a site's first upload to a crowded shard took 7 µs of the applier, and now takes 3.
- [An ordinary day](ordinary-day.md): With 32,000 sites through a kill, idle sites and redialling cost little, and a status holds the lock.
- [Where the time goes](where-the-time-goes.md): The national workload on fifteen machines, beside the limits of their hardware, and each bottleneck in turn.
- [Archive after the snapshot](archive-after-the-snapshot.md): A node keeps the rows that it has, and fetches the rest while it serves.
- [Changing an exchange](changing-an-exchange.md): A version keeps the classes that the exchange had at its shard's last upload.
- [Upgrades](upgrades.md): Every changed rule depends on a level in the ledger.
- [Old programs](old-programs.md): Clients of 0.1 and 0.2 are refused, and a cluster below level 2 serves no site.

## Faults

- [Fence](fence.md): A returning node keeps its id, and takes no part until its disk is shown to be current or it has caught up.
- [Clean reboot](clean-reboot.md): A node leaves its rollback marker with one other voter while its machine reboots.
- [Restored disks](restored-disks.md): Times of birth and the peers' recollections expose restored disks, and an operator can vouch for the rest.
- [Replicas check each other](replicas-check-each-other.md): Nodes compare hashes of their logs and states, and one that differs from a majority stops.
- [Lost uploads](lost-uploads.md): A loss needs two answers from every member, and a command in the ledger.
- [Operators and last copies](operators-and-last-copies.md): A node may give up its ledger, but never its payloads.
- [Unreadable files](unreadable-files.md): Only a checksum mismatch is damage, and damaged files are set aside.
- [Full disks](full-disks.md): A node with a full disk counts as failed, although it votes.
- [Recovering from full disks](recovering-from-full-disks.md): Nothing that makes room may need room that uploads can take.
- [Slow nodes](slow-nodes.md): Each node judges its own health from one table, and its verdict is only advice.
- [A failover, a return, and late probes](failover.md): An election waits for no timer, and reads give way only to a queue that no pause explains.
- [Starved nodes](starved-nodes.md): A node under a small quota begins little, and clients keep their connections when it is late.
- [Who leads](who-leads.md): One comparison of the voters' fitness replaces a rule for each stall.
- [Refusing](refusing.md): A cut-off node leaves refused bodies unread, so that they do not crowd out its refusals.
- [Waking up](waking-up.md): Clients' handshakes take turns on half of the cores.
- [Generations after a restore](generations-after-a-restore.md): Sites prove the generation that they have seen, and a restored exchange returns to it.
- [Log backup](log-backup.md): We back up the log, and restore by replaying it.
- [Evidence for confirming](evidence-for-confirming.md): An act is confirmed only on evidence that a replay would have it.
- [Closed after a restore](closed-after-a-restore.md): No restore is trusted to be complete, so the operator opens the cluster.
- [Clocks and backups](clocks-and-backups.md): No wall clock orders or refuses a backup.
- [A panic in work that only reads](panics-in-readers.md): It ends the job and not the node.

## Load and speed

- [Overload](overload.md): A node admits only what it can answer in a fraction of a second.
- [Scheduler](scheduler.md): Each class of work earns a share of the processor time.
- [Light sites in a flood](light-sites-in-a-flood.md): A site under half of an even share never waits for the others.
- [One controller](one-controller.md): Resources report their queues, and only admission slows uploads.
- [Sending again](sending-again.md): Large windows, old debts and needless pushes made the waits after a failure long.
- [Blocked shards](blocked-shards.md): Each set of owners has its own line of batches.
- [Redialling](redialling.md): A busy node sends pulses, and a site at work keeps a standby connection.
- [Sites in a storm](sites-in-a-storm.md): Sites keep to the node's window, carry on at once after a failure, and leave silent nodes within a budget.
- [Upload path](upload-path.md): Batches follow the load by one rule, and hashing and packing use vector instructions.
- [Idle cores and disks](idle-cores-and-disks.md): Five rules that held work back while there was room for it were mended.
- [Checking release 0.2](check-of-release-0.2.md): Reading found eleven faults that random faults had missed.
- [Processor time](processor-time.md): A special decoder and AVX2 save time, but the hospitals' wait begins at the disk.
- [Packed payloads](packed-payloads.md): Nodes store and send payloads in a Rice code.
- [Fewer bytes and fewer passes](hot-bytes.md): Sites send the stored form, classes predict each other, a blend unpacks once, and the heap has huge pages.
- [Cheaper scores](cheaper-scores.md): A fit takes under a third of the time, and what a site still waits for.
- [Sums that rest](resting-sums.md): Why the storm fell behind late in a run, and how a shard's sums came to take a quarter of the memory.
- [Bursts of scores](bursts-of-scores.md): Where the time of a burst goes, and a wider window that showed no gain.
- [Passing the log on, and queueing scores](passing-the-log.md): A burst of 32,000 scores is 150 MB, and a zone's voter now passes it on.
- [Where a request waits](where-a-request-waits.md): Each stage beside its least time, a returning node that was passed reads, and backlogs that went round in lumps.
- [Packed predictions](packed-predictions.md): A score's predictions stay in the log, packed.
- [Reclaiming space](reclaiming-space.md): Compaction waits, because uploads that arrive together expire together.
- [Blend](blend.md): Sums are exact integers, so an upload can be taken out of them again.
- [Read path](read-path.md): Reads test payloads by CRC, and add them up where they lie in locked memory.
- [One-way reads](one-way-reads.md): A read takes the list, obtains the payloads, and blends them.
- [One job for each package](one-job-for-each-package.md): Wording, kept predictions and the lab's uploader have packages of their own.
- [Passing reads](passing-reads.md): A node that should not blend a shard sends the query to an owner, and relays the answer.
- [Reading changes](reading-changes.md): A node and its readers both handle only the receipts that came and went.
- [Crowds](crowds.md): Checksums and other work that still grew with a list now go by its blocks and changes.
- [Store larger than memory](store-larger-than-memory.md): The nodes divide the sums, and a storm is slowed to what the disks can seek.
- [Resident payloads and sorted runs](residents-and-runs.md): A blender keeps its payloads in memory, and the disk is sorted by shard.
- [A return, and what a storm leaves of a disk](spare-time.md): Repair and flushes take spare time, peers say in what order to fetch, and an unsorted disk is swept.
- [Full size](full-size.md): Slots and the payload table are packed, so that 2.5 million uploads fit in 2 GB.
- [Recovery within the guide's memory](recovery-memory.md): A node holds one state at a time, and repairs in pages.
- [Work under the lock](work-under-the-lock.md): What each command and read costs under the state's lock, at 634 sites and 4,000 shards.

## The consensus

- [Consensus rule](consensus-rule.md): Each model is calibrated, and the hospitals and the pooled clinics then outvote a liar.
- [Minorities](minorities.md): The vote drops a contributor for not moving with the median, and not for being far from it.
- [Blind audit](blind-audit.md): Where no vote can tell an expert from a liar, a few secret labels do.
- [Where calibrations live](where-calibrations-live.md): A calibration is stored once, and receipts name it by an id.
- [Protecting validation labels](protecting-validation-labels.md): A site gets three scores in a generation, and is told only its weights.
- [Results by group](results-by-group.md): Groups are stored with the validation labels, and their AUROCs and what each hospital adds are measured on request.
- [Quality](quality.md): A site is warned of if its uploads are much further from its peers' than its validation predictions are.
- [Scheduling](scheduling.md): Each site is advised a stable set of shards, towards eight hospitals on each.
- [Nightly training](nightly-training.md): The default staleness bound stays at eight hours, and the agent learns every two.
- [Withheld lists](withheld-lists.md): Participants get the same form of list, with the other sites' weights left at zero.
- [Judging the audit's labels](judging-audit-labels.md): How release 0.3 told wrong labels from liars.
- [When the audit protects a class](protection-of-every-shard.md): Every shard needs a label.
- [Check rows](check-rows.md): The audit's table is tested when it is loaded, on rows whose answers are known.

## Sites

- [Spool and revisions](spool-and-revisions.md): A site spools its uploads, and the cluster numbers its models so that a restored box counts nothing twice.
- [Compression](compression.md): Each class is centred and Huffman-coded, which gives 5.4 bits a value.
- [Reference set](reference-set.md): The ledger pins one digest, and the manifest travels with the images.
- [Site agent](site-agent.md): A clinic learns a linear head on a fixed backbone, and held-out cases decide how far it trusts the consensus.
- [Weaker labels](weaker-labels.md): The agent holds a class back while its teachers are away.
- [The contest of heads](contest-of-heads.md): The agent's old and new heads compete on the validation set.
- [Scoring a patient](scoring-a-patient.md): `predict`, thresholds from the validation set, and a model that makes up for an omitted normalisation.
- [Approval and the record](approval-and-the-record.md): The learner writes a candidate, and the site keeps the receipts behind each model.
- [Published features](published-features.md): The operator runs the backbone once, and a clinic fetches a byte a feature in place of the images.
- [The agent's bundle](agent-bundle.md): Locked wheels for five Pythons, and an installer that needs neither pip nor a network.
- [Student](student.md): The student and clinics with no cases distil the same labels, so no weights pass through the cluster.
- [Misread inputs](misread-inputs.md): The agent refuses a file that it would have to guess about.
- [Files in doubt](files-in-doubt.md): A patient whose file can be read in two ways gets a note and no flag.
- [One path to a score, and one gate to use](one-path-and-one-gate.md): Thresholds hold for the path that patients take, and `status` goes by the model in use.
- [Reading records](reading-records.md): How the agent finds the order and the length of a record's leads.
- [Ordinary surroundings](ordinary-surroundings.md): Common proxies, authorities and forms of DICOM work as they are.
- [Agent costs](agent-costs.md): Each thread takes an image from start to end, and a slow link carries only the labels that differ.
- [A full pass, reading and verify](submit-speed.md): Many shards share a commit, and verify takes one cut.
- [What users call](what-users-call.md): The client gathers larger requests, and keeps its sync for each upload.
- [What a saved thing was made for](made-for.md): One record says whether it fits the exchange.
- [Knowing a site's function](knowing-a-function.md): By what it predicts, and not by its files.

## Operators and security

- [Set-up](set-up.md): Only `logitx create` founds a cluster, so a wiped disk never does.
- [Status](status.md): It gives three numbers from what each node can show, and torture tests them.
- [Dashboard](dashboard.md): The page opens with three plain answers, and the nodes keep copies of each other's counts.
- [Paging](paging.md): Silence is judged from the ledger's times, so a restart does not forget it.
- [How long ago](how-long-ago.md): The time since a receipt includes outages, although the ledger's clock stops.
- [Backups and exports](backups-and-exports.md): A node streams one instant, and pins the payloads that it still needs.
- [Revocations after a backup](revocations-after-a-backup.md): A small file of everyone's present access keeps a restore from reviving a token.
- [Operators' files](operators-files.md): Commands guess nothing about a table, and join labels by name.
- [Users](users.md): People and jobs get their own tokens and roles.
- [Invitations](invitations.md): A site makes its own token with a single-use code.
- [Changes of nodes need the authority](changes-of-nodes-need-the-authority.md): Each change carries the authority's signature, and no clock orders them.
- [Quotas](quotas.md): A site is charged for payloads and rows for as long as a node keeps them.
- [Strangers](strangers.md): Only unknown tokens are slowed, so a stranger cannot lock out an address.
- [Caller limits](caller-limits.md): Each port bounds the memory of strangers, and a token gets a third of the buffers.
- [Many addresses](many-addresses.md): Addresses whose connections show no token in 5 s are the first to give way.
- [Waiting for links](waiting-for-links.md): What waits for a slow link goes to the disk, so nobody is cut off.
- [Waiting after a restore](waiting-after-a-restore.md): What a restore with no list leaves in doubt waits.
- [Commands that insist](commands-that-insist.md): A token's holder cannot overtake its revocation for ever.
- [Erasure follows from the state](erasure-follows-from-the-state.md): One time says which files must be rewritten.

## Testing

- [Measuring](measuring.md): An upload's time runs from when it was due.
- [Generator](generator.md): The record keeps each list as its difference from the last.
- [Checker](checker.md): Rules over version numbers replace a search for a linearization.
- [Checking the vote](checking-the-vote.md): A receipt must have the fit of a score that can have been due to it.
- [Fault injection](fault-injection.md): The lab wraps a node's file system, network and clock, and needs no privileges.
- [Torture](torture.md): Seeded faults fall on real processes, to find what lies between the parts.
- [Virtual time](virtual-time.md): Whole nodes and their clients run on a simulated clock.
- [The Python tests' clock](python-clock.md): The client's timed tests have a clock that a busy machine cannot move.
- [The first checks of level 3](check-of-level-3.md): What two independent checks found when the new features met, and what else was run.
- [The later checks of level 3](later-checks-of-level-3.md): Two more independent checks made six main finds, and left much untried.
- [A check of passed reads and of moves](check-of-passed-reads-and-moves.md): An independent check found no loss and no wrong answer, and judged the tests that were changed.
- [A check of a pilot](check-of-a-pilot.md): An independent check ran the guide and combined the clinics' features, and found no wrong score, teacher or leak.
- [The final check of release 0.4](final-check.md): An independent record of real processes had no loss and no wrong answer, and one wait that is too long.
- [The last sweep of 0.4](last-sweep-of-0.4.md): The scripts of earlier bugs, new seeds and the planted bugs were run whole, and five tests had missed their bug.
- [The first checks of release 0.5](checks-of-release-0.5.md): Ten independent checks lost no receipt, and found sixteen bugs that fixes had brought.
- [Following the guides](following-the-guides.md): An independent check typed the manual, and found a rehearsal that would have stopped the real backup.
- [Planted bugs](planted-bugs.md): Each safeguard has a deliberate bug that a test must catch.
- [Suite](suite.md): Tests run in lanes with cores of their own, and an expected failure must have its exact symptom.

## Designs that were removed

- [Audit weights](audit-weights.md): One site could ruin a weighted mean.
- [Deferred copies](deferred-copies.md): Deferring copies turned narrow links into long pauses.
- [Saved labels](saved-labels.md): A file of labels could be wrong when it was written, and was then served.

## Measurements and checks

- Speed: [the final figures](final-figures.md), [the province and the failovers beside release 0.3](province-and-failover.md), [Lanternway's storm beside release 0.3](lanternway-storm.md), [the bottlenecks in turn](bottlenecks.md), [earlier benchmarks](earlier-benchmarks.md), [separate machines](separate-machines.md), [Flower and FLARE](peers.md), and [the seeds that stalled](stall-runs.md).
- Learning: [the study](learning-study.md), [real models](real-predictions.md), and [attacks](attacks.md).
- Independent checks: [the promises](promise-list.md), and then [the first checks](independent-check.md), [the fifth](fifth-check.md), [sixth](sixth-check.md), [seventh](seventh-check.md), [eighth](eighth-check.md), [ninth](ninth-check.md) and [tenth](tenth-check.md).
- Independent readings: of [the ledger](reading-ledger.md), [the payloads](reading-payloads.md) and [the consensus](reading-consensus.md).
- Records: [every bug](bugs/README.md), [the wrong answers by family](wrong-answers-by-family.md), [the tests that were changed](changed-tests.md), [the new tests on the old code](tests-on-the-old-code.md), and [what became of each admitted gap](inventory.md).
