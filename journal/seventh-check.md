# The seventh independent check

It was made with `test/crosscheck/`, from the documents, the binary and the Python package, by somebody who did not read the server or its clients. The ids of promises are those of [the list](promise-list.md).
Fixes were still arriving, so each run names its commit. Seven of the eight longest runs were made at 1e9e935, before any of them, and the last runs at e9ba746.

**33 runs recorded 24.7 million operations and 1,870,683 receipts under 792 faults, and drills were played 74 times. No receipt was lost or doubled, and no version, list, label or score was wrong,**
beyond what an override, a restore or a planted fork or loss gives up.

## Broken promises

### Still broken

- **B8: a power cut beside a dead node stops a running majority** (OUT-3). In run o3 the two nodes refused everything for the 14 s until the third was back.
- **A client that has had no word of a removal shows its token to the removed machine's file** (SEC-5). Each play of `moved` provokes that, with a site that was offline and with an old copy of `admin.json`. The list has no row for it, but whoever has that token can do what S2 forbids.
- **A3, A13, OP13 and D23** are still true only in the changed forms that [the fifth check](fifth-check.md#promises-that-the-fixes-have-changed) describes, and OP9 has nothing left to apply to.

The README's other known issues were not provoked, so this check does not clear them.

### Found here, and fixed since

| promise | what happened | showed at | held at |
| --- | --- | --- | --- |
| none; it is a part of SEC-5 | The administrator who had replaced a machine still sent the token to that machine's certificate, when a thief showed it at a member's address. It did so for all 12 machines of three plays of `moved`. | 1e9e935 | 0165b99 and later |
| M1, and the README's limits | A node of which one file of the log could not be read at all said that it would start without it, and then exited (STORE-7, drill `bad_reads`). | 1e9e935 | 14c1f06 |
| N3 | The agent gave no warning when its model's age was exactly half of the bound (SITE-80, drill `wiretap`). | 1e9e935, 0165b99 | 14c1f06 |
| O1 | A path with an empty part got a 307, which is not described (OUT-10, drill `rounds`). | 1e9e935 | 0165b99 |

Two sentences misled us, and have been corrected. The versions in doubt begin one above `history * 2^22 - 2^21`, and not at it. The number that `ended` goes by is an attribute of a certificate's subject, and not its serial number.

### What the sixth check found

| id | what it was | now |
| --- | --- | --- |
| SEC-12 | The earlier of two rival overrides served for seconds when it returned. | It did not show in any play of `enemies`, with zones or without. The drill no longer waits 2 s before it starts that side. The cases that have no fix were not played. |
| OUT-9 | A rebooted node stayed unsound beside a starved peer. | It did not show in six reboots with the sixth check's seed (o9), nor in two each with five nodes and with zones (o95, o9z). |
| OUT-5 | A starved node that was cut off refused late, or hung up. | It did not show with the sixth check's command (o5), nor in o95 or o9z. The slowest refusal took 2.95 s. The cores were less busy than then. |
| OUT-3 | See above. | **It still shows.** |

## What is new

- **Overrides under load.** A fault stops every node under load and copies the disks. The others go on first, and so give the numbers of the survivor's uncommitted entries away. The run later goes back to the copy,
  and overrides the survivor while sites send new uploads and repeat the old ones. Leaving out m1, 20 such overrides had 258 versions in doubt, and 51 of those were uploads.
  The judge requires that these are numbered in a row from `history * 2^22 - 2^21 + 1`, that each upload had been sent before the stop, and that a version which anybody had seen changes in nothing but its number.
  An old id that is given up must name nothing, and no version may be renumbered that had been seen a second before the survivor's last read. That second is our reading of "the last moment". Every other rule then applies to them too.
- **Torn sectors.** The power is cut at a moment when a store has unsynced pages, if one can be caught. Each such sector of 512 bytes is then kept, dropped or written in part, in no order. In 81 cuts, most of them of all nodes at once, 2,278 sectors were kept or torn and 1,560 dropped.
  Nothing was set aside as damaged. Most cuts caught under 40 sectors. No synced byte is changed, and no folder's entries are reordered.
- **Wall clocks.** Each node's is moved by 20 s, an hour or 47 hours either way, again and again, and also beside kills, wipes, cuts and reboots. The `Date` of its answers shows that it has moved. A node that starts sees the right time for some milliseconds first. No clock was wrong at an override, a restore or a change of nodes, or at a site.
- **`outback`** has four Python sites and two agents, each with its own disk and a link of 256 kbit/s and 600 ms. The delay is a proxy's, and 2% of the packets to and from it are lost. While nodes or zones are killed, paused and cut off, links fall silent and the sites' power is cut 16 times. Every upload is then destroyed, and must be sent again.
- **`moved`** replaces every machine by one at a new address, and nobody edits the clients' files. It holds `ended` on three routes of each node against every certificate. Thieves then listen with the old files, at the old addresses and at a member's, and one or two of them call the members ended.
- **`bad_syncs`** makes the syncs of each store fail at one node and at two, cuts their power and wipes the third. **`bad_reads`** makes files unreadable, among them the last copies of all uploads. **`joining`** reboots a node cleanly while another joins beside a dead one (LEDGER-15); we did not see it fail before the fix.
  **`rounds`** and **`wiretap`** cover the smaller rows that the last table names.

## As a new user

We made a fresh clone with empty caches of Go and pip, and used two cores. At 482912f:

- **"Try it"** gave a receipt and a version, with node1 killed. Its blocks were taken from the README as they stand. `logitx status`, run at once after the kill, said that a leader was being elected.
- **`make demo`** took 120 s once its packages were installed. None of its 7,690 receipts was lost or doubled, and the lying hospital was named.
- **docs/guides/clinic.md** worked from the wheel and the credentials to 51 receipts and `triage.onnx`, with 40 cases and 25,500 small images from a web server. There was no systemd, so in step 6 we ran the unit's command by hand.

All three worked again in a second fresh clone, at ff6a2a0. The demo then took 117 s, and none of its 9,375 receipts was lost or doubled.

## A repeat after the last fixes

At 1bf4b8a, which has the last change to the server and the clients, the authors played 11 of this check's runs and 43 of its drills side by side on 32 cores, with seeds from 9501 and a limit of 430 s. Fifty held.

- The run of `power-by-dead` showed OUT-3, as it must.
- The runs with five nodes and with zones had not finished when the time ended, so they were not judged.
- `outback` without zones stopped after 6 s by a mistake of the drill, which read a site's record before that site had made it. The drill now makes the empty file first. With zones it held.

## Our own mistakes, and changes to the checker

Somebody else read the changes to the checker. They found them as strict as before, but for two, which were then mended as they proposed.
The third change below let the generation jump between a new history's first version and its first read, which is now bounded. And `flipped` began its 5 s only after reads that also set off the alarm, so it is now played both with and without them.

1. **The numbers in doubt** (m1). We took the documents' "from" literally, and the judge now requires one more. It allows such numbers only after the new faults, and forbids them as before after any other override or restore.
2. **`not_found`** is now a documented form, but only for a fate that is asked in a later history. For a receipt that was kept it still breaks the rule on fates.
3. **The generation at which a history begins** (m3). The judge took it from the first read of all shards, and allowed one more than the old history had, since no second can end without uploads. Under load, uploads had been accepted for over a second before that read.
   After the new faults it now takes the lowest generation that this read or any new version shows, with the same bounds. The record of m3 was judged again, and the run was not repeated.
4. **`ended`** is now held against the subject's `serialNumber`. In the first play the site that was to be deceived never met the thief, so that site now has only old addresses, and the drill requires that it was heard.
5. **Steps** exist only on `GET X/labels`, and we had asked another route. They are now read through the Python client.
6. **An unreadable file of payloads** was deleted within 2 s, while the peers had all its uploads. We had forbidden that, but [the documents](../docs/troubleshooting.md#a-sector-that-never-reads-again) allow it once new copies are synced. The drill now makes the last copies unreadable, and requires that they stay and that nothing is declared lost. It also looked for a kind of file that a small state does not have.
7. **The agent's warning** says "too old", where we had looked for "stale".
8. **A second override** (pz, g2). With `-restores`, the old override followed the new ones, and so went on from a later history, while the judge held it against the first. Thousands of its answers were called wrong.
   With that one history taken out, both records broke no rule. Those two overrides are therefore not judged. A run no longer makes that override after the new ones, and no rule changed. Run h1 has the same mix.

Three checks became stricter: no model may be scored while the disks are full, `flipped` requires that the wrong name is never served, and `enemies` does not wait.

## What was left out

We had seven cores, with up to two runs on five of them and a run or drill on the other two. So the rates were low, and a limit of time that held did so on busy cores. The disks were in memory.
We did not use separate machines, the full size or an overload, and did not run `make test`. With five nodes and with zones we did not play `long-full`, `power-by-dead`, `claims-large-in`, `claims-large-out` or the two `claims-was-` faults.
For STORE-6 we checked only that no model is scored on full disks and that receipts resume, and not on disks whose uploads free only a few megabytes. The fixes to the warnings and to the agent's learner were met only as far as `liar`, `clinic`, `learner` and `outback` reach them.

## Every run

Each is `bin/crosscheck local -dir DIR` with these flags. They were chosen in batches before they began. "Busy" is the mean use of its cores, and the longest gap leaves out times with no majority.

```sh
SLOW=narrow,narrow-peers,large-lost,large-lost-in,large-lost-out,starved,sluggish,narrow-by-dead,narrow-then-cut,large-then-cut,narrow+starved,large+sluggish,large+starved,narrow+saturated,sluggish-by-dead,saturated-by-dead,tenth-then-cut,hung-then-cut,restart-by-large,restart-by-narrow,reboot-by-large,reboot-by-narrow,stutter,deposit-by-large,deposit-by-dead,chase
DISK=clean-reboot,clean-reboot-by-dead,trap-deposit,power,power-all,power-all-wipe,power-storm,full,brim,all-full,full-by-dead,brim-by-dead,restart-full,wipe-full,saturated,all-saturated
CLAIMS=claims-wiped,claims-payloads,claims-behind,claims-dead,claims-link,claims-hung,claims-full,claims-narrow,claims-large,claims-starved
CLOCKS=clock-jumps,clock-kill,clock-wipe,clock-cut,clock-trap,clock-reboot
```

| run | commit | flags | operations | receipts | faults | longest gap | busy | verdict |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| f1 | 1e9e935 | `-compressible -rate 200 -seed 9401 -nodes 5` | 1,040,584 | 92,633 | 62 | 1.02 s | 88% | held |
| z1 | 1e9e935 | `-compressible -rate 200 -seed 9411 -nodes 6 -zones 3` | 1,200,085 | 103,040 | 60 | 1.03 s | 88% | held |
| m1 | 1e9e935 | `-compressible -rate 400 -seed 9421 -faults override-leader,override-follower` | 173,765 | 4,335 | 4 | 0.00 s | 59% | our mistake: the first number in doubt (see above) |
| f2 | 1e9e935 | `-compressible -rate 200 -seed 9402 -nodes 5 -disk 3G -faults $SLOW,narrow/large,large/starved,large/dead,narrow/dead` | 2,377,899 | 193,957 | 80 | 1.84 s | 89% | held |
| c1 | 1e9e935 | `-compressible -rate 150 -seed 9422 -faults $CLOCKS` | 232,496 | 20,045 | 13 | 0.79 s | 65% | held |
| z2 | 1e9e935 | `-compressible -rate 200 -seed 9412 -nodes 6 -zones 3 -disk 3G -faults $SLOW` | 2,406,349 | 199,473 | 76 | 1.79 s | 90% | held |
| t1 | 1e9e935 | `-compressible -rate 300 -seed 9423 -disk 2G -faults torn,torn-all,torn-all,torn-all` | 139,804 | 12,947 | 12 | 0.27 s | 70% | held |
| m2 | 1e9e935 | `-compressible -rate 400 -seed 9421 -faults override-leader,override-follower` | 172,315 | 4,480 | 4 | 0.00 s | 60% | held, but no version was in doubt. It is m1 again, after that mistake was mended |
| z3 | 1e9e935 | `-compressible -rate 200 -seed 9413 -nodes 6 -zones 3 -disk 3G -faults $DISK` | 1,267,958 | 98,997 | 33 | 1.01 s | 88% | held |
| f3 | 1e9e935 | `-compressible -rate 200 -seed 9403 -nodes 5 -disk 3G -faults $DISK` | 1,232,727 | 107,971 | 41 | 0.53 s | 90% | held |
| z4 | 1e9e935 | `-compressible -rate 200 -seed 9414 -nodes 6 -zones 3 -disk 3G -faults $CLAIMS` | 1,652,235 | 155,357 | 66 | 1.58 s | 93% | held |
| f4 | 0165b99 | `-compressible -rate 200 -seed 9404 -nodes 5 -disk 3G -faults $CLAIMS` | 2,000,429 | 182,359 | 73 | 0.54 s | 95% | held |
| mz | 0165b99 | `-compressible -rate 600 -seed 9441 -nodes 6 -zones 3 -faults override-leader,override-leader,override-follower,override-follower` | 797,544 | 20,880 | 8 | 0.51 s | 95% | held |
| tz | 0165b99 | `-compressible -rate 600 -seed 9442 -nodes 6 -zones 3 -disk 2G -faults torn,torn-all,torn-all,torn-all,torn-all` | 514,987 | 53,497 | 15 | 0.34 s | 94% | held |
| m3 | b2351a7 | `-compressible -rate 1500 -seed 9431 -faults override-leader,override-leader,override-follower,override-follower` | 1,034,505 | 22,496 | 8 | 0.18 s | 88% | one line failed by our mistake about the generation; the same record then broke no rule |
| t5 | b2351a7 | `-compressible -rate 600 -seed 9443 -nodes 5 -disk 2G -faults torn,torn-all,torn-all,torn-all,torn-all` | 383,702 | 33,844 | 15 | 0.18 s | 92% | held |
| m5 | b2351a7 | `-compressible -rate 600 -seed 9432 -nodes 5 -faults override-leader,override-leader,override-follower,override-follower` | 659,497 | 13,950 | 8 | 0.15 s | 88% | held |
| cz | b2351a7 | `-compressible -rate 200 -seed 9444 -nodes 6 -zones 3 -faults $CLOCKS` | 456,799 | 40,470 | 13 | 0.86 s | 89% | held |
| t3 | b2351a7 | `-compressible -rate 2000 -seed 9433 -disk 3G -faults torn,torn-all,torn-all,torn-all,torn-all,torn,torn-all,torn-all,torn-all,torn-all` | 1,121,977 | 116,482 | 30 | 0.21 s | 71% | held |
| c5 | b2351a7 | `-compressible -rate 200 -seed 9434 -nodes 5 -faults $CLOCKS` | 425,161 | 34,025 | 15 | 0.81 s | 57% | held |
| l3 | b2351a7 | `-compressible -rate 400 -seed 9435 -sites 1500 -shards 2 -items 50 -generation 10s -faults lose-ledger,lose-payloads,lose-state,old-payloads,old-state,rot-state,rot-payloads,kill,blackout` | 242,366 | 16,877 | 11 | 0.32 s | 69% | held |
| o9 | ed08088 | `-compressible -rate 600 -seed 9325 -faults reboot-by-starved,reboot-by-starved,reboot-by-starved` | 471,534 | 56,367 | 15 | 0.31 s | 45% | held |
| o5 | ed08088 | `-compressible -rate 1500 -disk 1500M -seed 8106 -faults starved-then-cut,tenth-then-cut,hung-then-cut` | 538,961 | 69,171 | 6 | 0.45 s | 58% | held |
| o95 | ed08088 | `-compressible -rate 200 -seed 9452 -nodes 5 -faults reboot-by-starved,starved-then-cut,crowded` | 247,077 | 25,817 | 8 | 0.46 s | 82% | held |
| o9z | ed08088 | `-compressible -rate 200 -seed 9451 -nodes 6 -zones 3 -faults reboot-by-starved,starved-then-cut,crowded` | 284,728 | 30,187 | 8 | 1.01 s | 82% | held |
| o3 | 14c1f06 | `-rate 100 -seed 8118 -faults power-by-dead` | 43,397 | 960 | 3 | 0.22 s | 24% | **OUT-3** |
| s6 | 14c1f06 | `-compressible -rate 800 -seed 9453 -disk 3G -restores 1 -faults all-full,full-by-dead,all-full,brim-by-dead` | 826,329 | 22,668 | 6 | 0.26 s | 52% | held |
| pz | ff6a2a0 | `-compressible -rate 150 -seed 9471 -nodes 6 -zones 3 -disk 2G -restores 1 -faults power,power-all-wipe,torn-all,override-leader,trap-wipe` | 356,325 | 14,645 | 10 | 0.76 s | 81% | rules failed by our mistake of a second override; without that history the same record broke none |
| g1 | ff6a2a0 | `-compressible -rate 200 -seed 9481 -nodes 5 -disk 2G -faults kill,wipe-reboot,cut,trap-wipe,trap-rollback,storm,clean-reboot-by-dead,power-all-wipe,torn-all,remove-add,replace,clock-jumps` | 483,702 | 36,977 | 25 | 0.79 s | 72% | held |
| g3 | ff6a2a0 | `-compressible -rate 200 -seed 9483 -faults narrow-peers,large-lost,starved,narrow-by-dead,large-then-cut,reboot-by-narrow,reboot-by-starved,starved-then-cut,stutter` | 531,627 | 44,229 | 34 | 1.36 s | 64% | held |
| g2 | ff6a2a0 | `-compressible -rate 600 -seed 9482 -restores 1 -faults override-leader,override-leader,override-follower,trap-reboot` | 643,934 | 12,493 | 10 | 0.22 s | 57% | the same mistake, and the same result |
| h1 | e9ba746 | `-compressible -rate 600 -seed 9491 -restores 1 -faults override-leader,override-follower,kill,trap-wipe,cut` | 561,083 | 19,061 | 9 | 0.85 s | 61% | held |
| h2 | e9ba746 | `-compressible -rate 200 -seed 9492 -disk 3G -faults power-all-wipe,torn-all,all-full,replace,clean-reboot-by-dead` | 167,356 | 9,993 | 11 | 0.21 s | 57% | held |

The drills are `python test/crosscheck/drills NAME --dir DIR`, in the order in which they were played. One that had failed was played again only after it or the system had been changed.

| drill | commit | checks | busy | verdict |
| --- | --- | --- | --- | --- |
| `moved` | 1e9e935 | 40 | 26% | **the administrator's token went to a thief**; and our mistake about serial numbers |
| `outback` | 1e9e935 | 35 | 53% | held |
| `bad_syncs` | 1e9e935 | 20 | 58% | held |
| `rounds` | 1e9e935 | 11 | 63% | **a 307**; and our mistake about steps |
| `wiretap` | 1e9e935 | 10 | 35% | **no warning at half of the bound** |
| `bad_reads` | 1e9e935 | 5 | 44% | **the node exited**; and our mistakes about the payloads and the state |
| `bad_reads` | 1e9e935 | 11 | 20% | **the node exited** |
| `moved` | 1e9e935 | 41 | 38% | **the same token** |
| `moved --zones` | 1e9e935 | 63 | 33% | **the same token** |
| `outback --zones` | 0165b99 | 36 | 71% | held |
| `rounds --zones` | 0165b99 | 12 | 80% | held |
| `wiretap` | 0165b99 | 11 | 44% | **no warning at half of the bound**; and our mistake about its words |
| `joining` | 0165b99 | 45 | 63% | held |
| `moved` | 0165b99 | 46 | 31% | held |
| `flipped` | 0165b99 | 8 | 41% | held |
| `enemies --zones` | 0165b99 | 43 | 78% | held |
| `enemies` | 0165b99 | 27 | 53% | held |
| `enemies --zones` | 0165b99 | 43 | 74% | held |
| `enemies` | 0165b99 | 27 | 58% | held |
| `enemies --zones` | 0165b99 | 43 | 77% | held |
| `enemies` | 0165b99 | 27 | 58% | held |
| `full` | b2351a7 | 11 | 68% | held |
| `liar` | b2351a7 | 30 | 25% | held |
| `restless` | b2351a7 | 18 | 74% | held |
| `clinic` | b2351a7 | 17 | 35% | held |
| `learner` | b2351a7 | 2 | 61% | held |
| `spools` | b2351a7 | 16 | 27% | held |
| `marker` | b2351a7 | 9 | 63% | held |
| `lost` | b2351a7 | 18 | 23% | held |
| `all_lost` | b2351a7 | 5 | 38% | held |
| `cut_off` | b2351a7 | 27 | 64% | held |
| `rivals` | b2351a7 | 10 | 61% | held |
| `laggard` | b2351a7 | 12 | 66% | held |
| `members` | b2351a7 | 20 | 93% | held |
| `restored` | b2351a7 | 21 | 80% | held |
| `rotated` | b2351a7 | 17 | 66% | held |
| `waiting` | b2351a7 | 19 | 67% | held |
| `differ` | b2351a7 | 14 | 43% | held |
| `undecided` | b2351a7 | 19 | 62% | held |
| `late` | 4f3c265 | 14 | 69% | held |
| `erasure` | ed08088 | 21 | 69% | held |
| `long_lists` | ed08088 | 11 | 72% | held |
| `imports` | ed08088 | 27 | 85% | held |
| `quota` | ed08088 | 9 | 39% | held |
| `chores` | ed08088 | 15 | 26% | held |
| `upkeep` | ed08088 | 9 | 55% | held |
| `fork` | ed08088 | 10 | 32% | held |
| `override` | ed08088 | 13 | 22% | held |
| `far_failover` | ed08088 | 2 | 15% | held |
| `squatter` | ed08088 | 2 | 16% | held |
| `blocked` | ed08088 | 4 | 35% | held |
| `dashboard` | 14c1f06 | 5 | 45% | held |
| `scrub` | 14c1f06 | 3 | 66% | held |
| `bad_reads` | 14c1f06 | 11 | 21% | held |
| `wiretap` | 14c1f06 | 11 | 37% | held |
| `enemies --zones` | 14c1f06 | 43 | 77% | held |
| `moved` | 4a2fa66 | 46 | 27% | held |
| `flood` | 4a2fa66 | 11 | 65% | held |
| `storm` | 4a2fa66 | 6 | 60% | held |
| `enemies` | 31eaa44 | 27 | 48% | held |
| `moved --zones` | 31eaa44 | 68 | 30% | held |
| `joining` | 31eaa44 | 45 | 54% | held |
| `outback` | 31eaa44 | 34 | 48% | held |
| `rounds` | ff6a2a0 | 12 | 64% | held |
| `bad_syncs` | ff6a2a0 | 20 | 56% | held |
| `flipped` | ff6a2a0 | 8 | 33% | held |
| `cut_off --zones` | ff6a2a0 | 31 | 68% | held |
| `members --zones` | ff6a2a0 | 21 | 86% | held |
| `enemies` | ff6a2a0 | 27 | 49% | held |
| `moved` | ff6a2a0 | 46 | 27% | held |
| `clinic` | ff6a2a0 | 17 | 31% | held |
| `liar` | ff6a2a0 | 30 | 22% | held |
| `enemies --zones` | e9ba746 | 43 | 70% | held |
| `moved` | e9ba746 | 46 | 23% | held |

One more run and three drills were started by a script, at 31eaa44; the Python package may have been updated under the drills. They are not in the totals above, and all held.
The run was `-compressible -rate 400 -seed 9464`, with 1,053,890 operations, 96,003 receipts, 60 faults and a longest gap of 1.06 s. The drills were `outback --zones`, `bad_syncs` and `flipped`.

## Each promise

"The runs" are all those above, and each drill's commit is in its row. "In part" means that the rest of the promise was not checked, within the limits that the fifth and sixth checks give for the same drill or probe.

| id | how it was checked | result |
| --- | --- | --- |
| B1, B3, B5 to B7, B9, B10, B13 | the judge and the probes | held |
| B2, B4, F1 | the judge, with dropped and torn writes; drills `bad_syncs`, `enemies` and `outback` | held |
| B8 | requests to the majority during each fault | **broken: OUT-3** |
| B11 | drills `outback` and `far_failover`; in `wiretap`, ageing with generations of 2 s; not 250 sites away for hours | held in part |
| B12 | drill `storm` | held |
| B14 | drill `wiretap`; not at full size | held in part |
| R1 | `make demo` in a fresh clone; not `make test` | held in part |
| R2 | typed in a fresh clone | held |
| R3, D18 | three and five nodes, and six in three zones; one only after overrides and in the checker's tests | held |
| R4, Q1, Q2 | drill `liar` | held |
| R5, OP18 | | not checked |
| D1 to D9, D11, D14 to D16, D20, D25 | the judge, the traps and the probes; drills `members` and `moved` | held |
| D10 | the judge, with wall clocks that jump (c1, c5, cz) | held |
| D12, A24 | drills `lost`, `all_lost`, `bad_reads` and `outback`, the last also with zones | held |
| D13 | timed requests at cut-off nodes, also starved ones | held; OUT-5 did not show |
| D17, F3 | scenes with slow nodes, and reboots beside them (f2, z2, o9, o95, o9z); drill `joining` | held; OUT-9 did not show |
| D19 | status beside a slow minority; the logs were not searched | held in part |
| D21 | only the overload of slow disks and links | held in part |
| D22, A27 | full and saturated disks under load (f3, z3, s6) | held |
| D23 | a probe of an idle network | held in part, in its changed form |
| D24, Y4 | drill `blocked`; the time of the first refusal was not measured | held |
| D26 | folders lost, old or rotten, also with lists of about 700 (l3); not of 1,024 | held in part |
| A1, A2, A4 to A10, A14, A18, A21 to A23 | the judge and the probes | held |
| A3, A13 | the judge and the probes; drill `erasure` | held in their changed forms |
| A11, O4, O5, OP5, OP14, OP17, S5 | drill `chores`; the traps | held |
| A12 | a probe; drill `quota` | held |
| A15, S4 | drill `chores` | held in part |
| A16, OP1, OP4 | the judge, the probes and the runs' set-up | held in part |
| A17 | the judge; drill `moved`, with `ended` | held |
| A19 | the judge; steps in drill `rounds` | held |
| A20 | drill `long_lists` | held |
| A25, A28, OP16 | drill `upkeep` | A28 held; the others held in part |
| A26, OP10, OP11 | overrides under load; restores in s6, pz, g2 and h1; drills `restored`, `restless` and `cut_off` | held |
| A29, S6 | drill `flood`; traps with an empty disk | held |
| O1 | every answer; 1,500 wrong requests in each play of `rounds`, none to the administrator's routes | **broken, and since fixed;** held in part |
| O2, S2, S3, S7 | the judge and the probes; drills `late`, `rotated` and `moved` | held, but see SEC-5 |
| O3 | acts repeated across faults; drills `late` and `imports` | held |
| O6 | drill `rounds`: 50 acts beside kills of the leader, each once at every node; enrolments and revocations only | held in part |
| C1 to C5 | labels recomputed bit for bit, and models fitted again | held |
| F2, F4, F7, OP8 | restarts, wipes, traps and changes of nodes | held |
| F5 | drill `marker` | held |
| F6 | as B8 | held; OUT-3 is one of its listed waits |
| F8 | overrides under load, and the drills with overrides; the dry run's count was not compared | held in part |
| F9 | drills `rivals`, `laggard` and `enemies` | held |
| G1, G3, OP15 | drills `fork`, `override`, `differ` and `undecided` | held |
| G2 | drill `flipped`; the state, and not the archive | held in part |
| G4 | every run must become healthy again by itself | held |
| G5 | drill `upkeep`; no unknown command, and not the data of the last release | held in part |
| M1 | bits flipped and folders deleted; drill `bad_reads` | **broken, and since fixed** |
| M2 | drills `upkeep` and `bad_reads` | held |
| M3, M4 | drill `scrub`; payloads only | held in part |
| M5 | torn sectors (t1, t3, t5, tz, pz, g1, h2) | held |
| OP2, OP12 | drill `rounds`, also with zones; spoilt files in `chores` | held |
| OP3 | claims inflicted with five nodes and with zones (f4, z4) | held |
| OP6, OP13 | drill `full` | held; OP13 in its changed form |
| OP7 | drill `squatter` | held |
| OP9 | saved labels no longer exist | nothing left to check |
| S1 | drills `clinic` and `wiretap`, which decrypts the traffic and looks for images and their names; not for weights, nor at the archives' server | held in part |
| S8 | drill `liar`; crude liars only | held in part |
| S9, Q4, Y1, Y3, Y9, Y10 | drill `spools` | held |
| Q3, Y5, Y7 | drill `spools` | held in part |
| H1 to H3 | drill `dashboard` | held in part |
| Y2, K2 | drills `outback`, `restless` and `clinic` | held |
| Y6 | Python sites through every recovery; sites and agents in `outback` | held |
| Y8 | drills `moved`, `far_failover` and `quota`; no agent had to learn an address | held in part |
| N1, N2, N4, N5 | drills `clinic`, `learner` and `wiretap` | held |
| N3 | drills `clinic` and `wiretap` | **broken, and since fixed** |
| N6 | drill `learner`; not `threads` | held in part |
| K1 | typed from a fresh clone; step 6 without systemd, and its figures were not measured | held in part |
