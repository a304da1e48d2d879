# Lists that withhold the other sites' kind, region and weights

Every participant could read each site's pool, group, positives and quality weights in any list ([API-5](bugs/API-5-kind-and-region-are-not-private.md)).
Nobody but the administrator has a use for them, since nobody else can fetch the uploads. Neither the Python client nor the agent reads them.

## The form

| option | outcome |
| --- | --- |
| A shorter line with a new format byte | It would save about half of a list's bytes, but the clients of 14aac4f5 refuse it. Not built. |
| The same line with zeros | Pool 0 means a hospital, so a script would be misled with no sign. Not built. |
| The same line with the pool 255, and zeros | Chosen. Every client parses it, and no real pool has that number. |

A site's own line stays whole, so a script that looks at its own weights goes on working. The calibration's id stays too: the fit is the same for both kinds.
At level 0 nothing is withheld. A node of 14aac4f5 would tell all anyway, and a client that went from one release to the other would find that its held list no longer matches.

## Where it is done

A node keeps one list for each long shard, and blanks the lines as it encodes an answer. A second list for participants would double that memory, and each site would still need its own line put in.

The digest of a list's changes cannot be the administrator's. One line has few enough possible weights to try them all, so that digest would give them back. A kept list therefore has a second digest, of the withheld lines,
which costs one more SHA-256 for each change. A site's own line is exchanged in it with two more. A list that is not kept is blanked before it is hashed, so it is hashed once, as before.
A mute changes only withheld fields, so the others are sent no change for it. Otherwise the change would name the muted site.

`go test ./internal/wire -bench EncodingAList`, for 634 receipts of 14 classes:

| answer | whole | withheld |
| --- | --- | --- |
| the list | 0.8 µs | 3.1 µs |
| ten changes | 0.7 µs | 1.5 µs |

## The checkers

They recompute every version that was read, and so need every weight of every list.

| option | outcome |
| --- | --- |
| All read with the administrator's token | Turns, memory and protected connections go by token, so hundreds of readers would share one. That is another workload. |
| The administrator fetches each version again | That doubles the reads. Put off until the end, it misses the runs whose horizon is 4 s. |
| Each reader sends the administrator's token beside its own | Chosen. The record and the load are as they were. It costs the product one header. |

In torture runs that set no limit on gaps, one reader and one site also read with their own tokens alone. Each such list is held against the administrator's of the same version.

## The counts of support

The counts of two consecutive versions showed the added site's kind, its skill in each class, and whether its region already had a voice. The agent needs the hospitals' count ([weaker-labels.md](weaker-labels.md)).

To see whether a vaguer count would do, we drew one moment's lists of 4,000 shards, with each of 14 hospitals in 55% of them and each of 620 clinics in 2.5%. The sites were then ranked by how their presence correlates with the count.

| option | outcome |
| --- | --- |
| No counts by version, or counts that change once in a generation | One moment's counts are enough: the first 14 sites were the 14 hospitals. |
| Counts rounded to a power of two; one bit, for eight hospitals or more; Laplace noise of scale 2 | 14 of 14 each time. |
| One count for the whole exchange | It cannot say that some shards have no hospital, which is what a student asks. Not tried. |
| Lists without the other sites' names | A receipt's id has its site's name, and every reader is promised the receipts. Not tried. |
| **Count the hospitals, and let nothing else of one site enter** | Chosen. The clinics are one voice, and are counted as the list has them. |

A hospital also runs every shard and a clinic about a hundred, so the lists show the kind anyway. What needs protecting is a small clinic's region and diseases.

It has two costs. A class that only clinics teach is held when many of them leave the lists, or none is skilled any more, but no longer when some stay and lose their skill.
And every changed mark is taken to include a clinic, so a hold can end one withdrawn hospital sooner.
