# PAGE-201 to PAGE-209. The dashboard gave answers that misled

State: fixed, but for PAGE-208. PAGE-206 was not reproduced.

**Found by** an independent check, in a browser.

| id | cause | fix |
| --- | --- | --- |
| PAGE-201 | A closed cluster hears no site, and their silence was judged as usual. | Sites and regions are "waiting" while it is closed. |
| PAGE-202 | The verdict went by the nodes alone. | It also goes by the lines that need a person, as `status --check` does. |
| PAGE-203 | Idleness was the time since the last receipt, which a site with none lacks. | A site that has only sent scores is "not uploading". |
| PAGE-204 | Only the table of sites said that it can be swiped. | All three say so. |
| PAGE-205 | The page kept what it had fetched when a token ended. | The login screen forgets the role and the exchange, which clears their figures. |
| PAGE-207 | The choice of span outlived a request that failed, and forgotten time counted as idle. | The choice goes back to the chart that is shown, and the forgotten time is a gap. |
| PAGE-209 | The look-up's results could not take the focus, and sites that had not started counted as in touch. | They can, those are not counted, and a shard's link is 24 px on a phone. |

**PAGE-206.** With one of five hospitals muted in every class, the page's warning does name the mute. The test now asserts that.

**Still open.** A node cannot tell `logitx doctor` on the operator's machine from the site's own call (PAGE-208). `test_the_operators_check_of_a_file_brings_no_site_in_touch` is expected to fail.

**Tests.** Three new tests and three longer ones in `test_dashboard.py`, two cases of `TestEachSiteHasTheStateOfItsWorstProblem`, and `TestTheTimeBeforeTheFirstRunIsUnknownAndNotIdle`.
