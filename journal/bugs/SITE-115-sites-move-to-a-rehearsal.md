# SITE-115. A restore that was rehearsed on a retired host captured sites

State: fixed.

**Found by** an independent check of the sites.

**How it showed.** After a drop of their link, 6 to 8 of 20 sites got receipts from the rehearsal, and forgot the real addresses.

**Cause.** A client never gives up the addresses in its credentials, and stayed with whichever cluster answered there.

**Fix.** It notes which cluster told it the addresses, by the node's certificate. At an address which that cluster has left, it rejects any other's answer. A real restore at such an address now needs a step at the site, which the error names.

A site that has not heard of the move cannot tell, but the operator's machine can. So `restore` asks the old cluster, with the `admin.json` beside its authority, and refuses a host that it has left while it still has a majority. That costs a real restore up to 5 s, and `status` a field.

**What remains.** If that question gets no answer, the backup, the command and the site's requests are those of a real restore at that host, which must serve the site.

**Test.** `test_a_restore_that_is_rehearsed_on_a_retired_host_gets_no_site` and `test_no_restore_is_rehearsed_on_a_host_that_a_running_cluster_has_left`.
What remains is shown by `test_a_rehearsed_restore_gets_no_site_that_never_heard_of_the_move`, which was expected to fail.

## Closing

The guide, the help and the refusal say to rehearse with `--new-authority`, which no site trusts. With the real authority, a rehearsal is a real restore, though one that is closed until somebody opens it. `test_a_rehearsed_restore_gets_no_site_that_never_heard_of_the_move` shows both.
