# A full disk is a failure that the ledger cannot see

A node keeps a reserve for its ledger, so with a full disk it still votes, leads and answers. It only stores no payloads.
Everything that asked the ledger how the cluster stood was therefore wrong, as the [independent check](independent-check.md#dc661df) found.
`internal/payload/replicate/full_test.go` shows each case with real processes, on 3 nodes and on 6 in 3 zones. The times are our own, from single runs on a 32-core machine; those in the table had no load.

| | before | after |
| --- | --- | --- |
| one disk is full | "can survive the loss of any 1" | `survives` is 0 |
| and a second node is dead | "Serving" | "Not serving uploads ... Reads go on" |
| an upload just after that node was killed or paused | answered after 8.0 s | `disk_full` after 1.2 to 1.5 s, naming both nodes |
| the next one | | 6 to 43 ms |
| with zones, uploads to other shards in the same batch | refused with the rest | receipts |
| a disk refuses an upload, and then has room | healthy after 0.1 s, so `status --wait` returned | after 5 s |

```sh
go test -race -v ./internal/payload/replicate -run 'TestStatusDoesNot|Full|AMoment'
```

We also ran `peak-failover.toml` at scale 0.5 (12,680 uploads a second) for 18 s, with one disk full from 2 to 14 s and another node dead from 4 to 12 s,
once in each layout. The only retryable refusal was `disk_full`, no upload was missed, and the checker found no violation.

- **The wait.** `Save` gave up only when the full disks alone ruled out a majority. Beside a dead node it waited out its 8 s, and
  under load the waiting uploads took all the room, hence `overloaded`. Now, once a holder has said that it is full, those that are
  silent for 1.5 s or not sound are left out too. With no full disk nothing has changed.
- **No time limit.** Refusing after a second or two would have been shorter to write, but a full disk beside a slow one would then never give a receipt.
  So a node whose disk has stalled, and which still sends heartbeats, is waited for as before, for up to 8 s.
- **No word of fullness in the heartbeats.** That would spare the other disks the payloads of refused uploads, which are collected like any
  that no receipt uses. But it is a second source of the same fact, and asking each time means that uploads resume at the first moment they can.
- **`status --wait`** never returned while a disk stayed full. But a disk at its limit has room whenever a segment dies, and one look at such a moment
  was enough. We remember a refusal for 5 s. Waiting for twice the reserve, as the log's message does, would call a node failed that might store everything for ever.
  The price is that `status` says "Not serving uploads" for up to 5 s after they have resumed.
- **`/readyz` and `doctor` are as they were.** A load balancer that dropped full nodes would stop the reads too.
