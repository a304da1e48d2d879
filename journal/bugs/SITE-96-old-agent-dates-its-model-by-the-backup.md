# SITE-96. An agent of 14aac4f5 can take its model for stale after a restore

State: open.

**How it showed.** A model of generation 9 had its receipts, and the cluster was restored from a backup of generation 1. The agent connected before any site with a proof.
Once the exchange was back at generation 9, the agent took its model for one of generation 1, and for stale.

**Cause.** When that agent reads a generation that is below a model's date, it overwrites the date in its record. The present agent keeps the true date.

**What is mended.** A list of revocations from level 2 has the generation, and the restored exchange begins there. The fault remains after a restore with no such list.

**Why the cluster does not mend the rest.** The date is lost on the site's disk, at the answer to `GET X`, and that request shows nothing of what the site has seen. None of these was built:

| option | why not |
| --- | --- |
| Refuse `GET X` to sites with no proof until the exchange has returned | If no generation began after the backup, no return comes. Those sites then make no new models, and without their uploads the generation stays held up. |
| Refuse it for one period | Every such site loses a period after every restore, and the first to come after that period still loses its date. |
| Answer with the highest generation that the time since the backup allows | New models would get dates that have not been, and could later count as fresher than they are. |

The fault makes a model older and never newer, and the agent says that it is stale. So it costs one site's progress and no right answer, and to wait would cost that of many sites.

**Test.** `test_an_agent_of_level_0_keeps_its_models_date_after_a_restore` runs the real agent of 14aac4f5. It passes with a list, or if a site with a proof connects first. It is expected to fail otherwise.
