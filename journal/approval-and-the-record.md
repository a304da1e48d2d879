# Approval and the record

A clinic's model was replaced every two hours with nobody's approval. Its labels named only version numbers, and after the horizon the cluster no longer had their lists.

The options below were weighed by reasoning. Only the chosen ones were built.

## Where a candidate waits

| option | verdict |
| --- | --- |
| Each round competes with the model in use, and stops before it installs | Every guard reads the exported file's notes and the last round's facts as one. An unapproved head could have come in when a damaged file was mended. A good candidate would also be lost to a later, poorer one that still beat an old model. |
| The learner exports to another file, and `approve` copies that | Chosen. The guards, the contest and the rule for withdrawals work unchanged, and one command writes the file that patients meet. |

A round then uses two of a generation's three scores: the contest, and the model in use again, so that the operator sees the right one.

### After a withdrawal

The first warning was given only while a candidate waited, and went by the marks of the whole file. An independent check refused the table and withdrew the teachers: `status` offered the old candidate, and was content once that was approved.
The marks of the file would not have mended that, since a file is written again while a class that a withdrawn minority taught is held back. So each class of both models goes by the counts that were noted with its own labels.
To refuse such a candidate outright could leave a site with no model, or keep its other classes from improving. `approve` therefore asks for its digest.

## The record

A record is written before the model's file is replaced, and gets its number afterwards. After a kill, the file's digest says whether it came about. A test kills `approve` between its renames.

The time is in the record and not in the model's file, since a round that learns the same must still write the same bytes.

## The receipts

| option | verdict |
| --- | --- |
| The cluster keeps the lists of versions that sites have learnt from | Nearly every version is one, so the horizon would bound nothing. |
| Lists come with every refresh of the labels | Most rounds' labels never reach a model, and a slow link would pay before it could upload. |
| The site fetches the lists of a model's versions at the end of the turn | Chosen. The cluster keeps them for days, so an outage costs nothing unless it outlasts the horizon. |

A receipt's id already ends in its site's name, and every participant may read the lists. So the operator needs no further command to turn receipts into names.

### Whose versions they are

The lists were first filed under the digest of the labels, and fetched by shard and number from whatever cluster the site then had. Tests showed three wrong answers:

| when | what `card` said |
| --- | --- |
| The site moved to a new cluster while lists were awaited, or before its first turn with this release | The new cluster's sites, whose versions have the same numbers |
| Other sites gave the very same labels, as those with one vendor's model do | The first sites, even after their withdrawal |
| The site moved to an exchange of another name | Receipts with the new name |

A restore and an exchange that is created anew in the same cluster were suspected too. Both were right already, since neither uses a number again.
A list is now filed under the exchange's origin, its name and the versions, and the model's notes carry all three. Release 0.3 noted the origin only in the file of the labels, which is believed if it has the same versions.
Lists of another origin are reported as lost, but stay awaited on disk. So credentials that are swapped by mistake for a day cost nothing.

### Their size

The first form fetched each version's whole list, at 70 bytes a receipt. That was several times the labels themselves on crowded shards. `GET X/receipts` sends only each receipt's site and age, for 32 versions at once, and the site stores that form.
These are for one model. They are from made-up lists in the two formats, with versions drawn evenly from a shard's last 600 or 8,000, and leave out HTTP's headers.

| shards x sites | whole lists | link | disk | link, 12 models a day | disk, a year |
| --- | --- | --- | --- | --- | --- |
| 100 x 30, as with 4,000 shards and 634 sites | 218 kB | 13 kB | 12 kB | 0.15 MB, or 5 s at 256 kbit/s | 50 MB |
| 51 x 634 | 2,432 kB | 79 kB | 76 kB | 1 MB, or 30 s | 330 MB |
| 100 x 634 | 4,769 kB | 155 kB | 145 kB | 1.9 MB, or 58 s | 640 MB |

A receipt's version has about 13 bits, so the 2.4 bytes of the crowded rows could not fall by much more than a third.

## Seeing the fleet

An agent's release and the code of its problem go into the nodes' memory of recent activity, which they already pass to each other. In the ledger they would need a rule, and a write for each change of a broken box. The price is an hour without them after all nodes have stopped together.
The code is the stage of the turn in which the problem arose, so no message has to be classified, and none can leak a path.

## A trial

One agent ran for two minutes behind 256 kbit/s and 600 ms, with four outages, beside a watched folder. Both were killed three times, while a person approved or rolled back every few seconds and a teacher was withdrawn.
Each of 60 files had one row, with flags, and each row's model was among the 12 in the record. Every model's receipts were those that the cluster listed for its versions. A restore of the cluster then changed nothing in the record.

`test_sites_with_no_code_end_up_with_better_models` missed its deadline once with this code. It ran at a low priority, on three cores that were also compiling and running other tests, and its slow agent logged nothing in many of its lives.
Alone on those cores it took 177 s, and 191 s on 92dcf004, in one run each.
