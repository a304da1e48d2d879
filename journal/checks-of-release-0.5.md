# The first checks of release 0.5

Three independent checks looked for new bugs while the known ones were being fixed. Seven more each read one batch of fixes, and tried to break it on real processes.
None lost a receipt, counted one twice, saw a version fall or got labels that differ from the rule.

| subject | what ran | finds |
| --- | --- | --- |
| The core | 18 recorded runs with 184 faults and 1.45 million receipts, ten of them with nodes of 0.4 beside new ones. The checker caught all five errors that were planted in its record. | CORE-301, CORE-302 |
| The client and the agent | Real agents and programs | AGENT-301 to 310, LIB-301, LIB-302 |
| The operator's tools | Backups, restores, manifests and recovery | OPS-301 to 306 |
| The fixes of the client and of zones' moves | Small disks, programs of 0.4 on one spool, and four random runs of erasures and restores | LIB-311 to 314, LOG-311 to 313 |
| The fixes of the log backup | About 50 commands with the job away, and 200 rounds of random damage and kills | REST-311 to 317 |
| Level 4 | Two recorded rolling upgrades with 21 faults, and four runs of random commands on mixed clusters | ADM-321 to 323, REST-321, REST-322 |
| The fixes of the agent | 324 images, and folders of 0.3 and 0.4 | AGENT-321 to 329 |
| The fixes of memory and erasure | Seven recorded runs with 166,000 receipts, forced snapshots and erasures | None |
| The fixes of those finds in the cluster, and of REC-201 | Four recorded runs with 67 faults and 150,000 receipts, and rising revisions through 73 reboots and wipes | CORE-331, CORE-332 |
| The fixes of those finds in the agent and the client, and of the dashboard | Arrays and records, three releases on one spool, and a closed cluster in a browser | AGENT-331 to 333, LIB-331 |

[The index of bugs](bugs/README.md) has the state of each. Fixes had brought LIB-311, LOG-311, REST-313, REST-317, ADM-321, ADM-323, AGENT-322 to 325, AGENT-328, and all finds of the last two rows but AGENT-333.
The fixes of AGENT-331 to 333 have had no independent check. LIB-331 is that a cache of 0.4 does not know which shards are empty, which the changelog now says.

## Leads that nobody has followed

- **The core.** `GET X/revisions/N/receipts` walks all shards under the lock, and held another exchange up for 3 s at a million shards. A large blend holds its budget while it waits for payloads, and large reads were about 15% fewer on four cores. No check made a snapshot fail after the old state had been freed.
- **Zones.** One zone with a stuck move keeps all others from evening out. A move to a node of 0.4 is never called off.
- **The log backup.** On a full disk, a job writes its mark before it frees leftovers. Old chains that are copied back with higher numbers make pruning delete the newest first. A copy that takes `confirmed.json` last, while the job runs, may not replay.
- **Commands.** Repeating an interrupted override advises a second one. `manifest add-validation` with a used name overwrites its list. `manifest pack` never mends an archive that is damaged in its middle. `site import --update` keeps its changes when an enrolment is refused. A quota of `1,5GB` may be read as 15 GB.
- **The audit.** In a class with exactly 5 validation cases, an unmuted liar cost 0.12 in one run. A group of 5 or 10 items with no case still shows that to a viewer.
- **The client.** An idle second process on a spool made a satellite site's single uploads 20% slower in one run.
- **The agent.** A function's passing failure may leave a lasting error in the watch's table. If root once ran 0.4 in a service account's folder, the check of the account may refuse that account. Zeros at an array's start hide as many at its end. `approve` says that a model has no flags only after it has put it into use.
