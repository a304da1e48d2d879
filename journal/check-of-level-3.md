# The first checks of level 3

Level 3 is not frozen yet. These checks ran once the log backup, the closed cluster, the check rows and the contest had met.

## Two independent checks

One destroyed all disks under load four times, with clients of releases 0.3 and 0.4, and recovered by the guide's steps. It had read the follower's code first.
Its record had 195 confirmed acts, 2,856 receipts and 9,222 reads. No act was undone, and the labels of an exchange that was quiet before the loss were equal bit for bit.
The other tried further files, and tried to mislead the audit and the contest. It did not try DICOM, portals, locales or the order of leads.

| find | outcome |
| --- | --- |
| After a restore, the first site that was back aged out the rest. | Fixed: [who holds a generation](who-holds-a-generation.md#after-a-restore). |
| The guide preferred an override that undid acts which the log backup had, and opened the cluster before the backup job ran. | The plan says so now, and the guide is corrected. |
| Coming straight from release 0.2, finalizing named no old client. | Fixed. |
| A shard's version falls after an override at a node that lags. | Fixed since: [REST-60](bugs/REST-60-version-falls-at-a-restore.md). |
| A slip in the audit's table muted every good hospital, and took the AUROC from 0.96 to 0.67. | Fixed, at a price against some liars: [check rows](check-rows.md). |
| The contest overruled the guard for a table that had lost its rows. | Fixed: [the contest](contest-of-heads.md#a-table-that-has-lost-its-rows). |
| A clinic's labels that slip by a row ruin its model, as in release 0.3. | Open: AGENT-100. |
| A digitised ECG was read as mostly zeros, and two sound sets of items were refused or cut. | Fixed. |
| Two sound tables of sites are refused with a remedy, and two stray quotes in one row pass if another row is short too. | Open. A lead that is named "V1 -Ref" is also taken for an inverted one. |

No independent check has tried the fixes of the second one's finds.

## Other runs

- `make planted-bugs` caught 78 of 78, and `make demo` ran.
- Of 200 random schedules in virtual time, from seed 1001, 158 finished in the time that there was, and none failed. They ran 48 at a time on 32 cores, and were paused 54 times for up to 3.5 s. The longest gap was 2.3 s.
- Of 112 scripts that show earlier bugs, 99 found the system right, and two show the limits ADM-12 and REC-5.
  Six more passed as copies that run `logitx open`, or that leave out the check rows and pass `--unchecked`.
  Five were not run again: three need a client of release 0.1, one needs the signature that has gone, and one restores.
- `make test` took 20 minutes on 32 cores. Its lanes ask for about 530 core-minutes and keep 365 busy, so no order of them reaches 15 minutes. Fewer cores for the lanes that mostly wait, or fewer tests under the race detector, might.

## What level 3 costs

`logitx bench workloads/headline.toml --duration 20s` ran three times for each commit, in turn, on a quiet machine of 32 AMD EPYC cores. The differences are within the noise.

| commit | counted a second | p99, ms | processor time of the nodes, s |
| --- | --- | --- | --- |
| 80eb5a67 | 23,077 · 23,820 · 23,825 | 3,184 · 2,002 · 2,205 | 263 · 189 · 171 |
| 92dcf004 | 25,312 · 23,892 · 23,695 | 853 · 2,156 · 2,515 | 199 · 173 · 179 |
