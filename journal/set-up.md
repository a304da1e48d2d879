# Set-up: one file a node, and a creation that cannot repeat

Nothing here was measured; these are choices between ways to fail.

## Creating a cluster

**The problem.** To a node, a wiped disk and a new one look the same. If an empty disk means "found the cluster", a wiped node
votes again with no memory of what it promised, and one more failure loses receipts.

| option | why not |
| --- | --- |
| found when the disk is empty and no peer answers | that is exactly a wipe during an outage |
| a flag on `serve` | it stays in the unit file, and fires after the wipe |
| a command of its own, `logitx create` | chosen; but a person at night repeats the set-up guide, `create` and all |

So `create` also clears `may_create` in the node's file, which is outside the data directory and outlives it, and it refuses while another node
is serving. `renew` clears the flag too, because its output is copied over the spent file. What is left: an unused copy of the file, and `create`
run on it while the cluster is down or out of reach. Nothing on that machine can know better, so the guide says it in bold.

The first cut spent a file by deleting the administrator's token hash from it. That was wrong: a node with an empty disk needs the
hash to tell the operator why it is waiting, which is when the answer is most wanted.

`logitx dev` creates disks only before it writes `dev.json`, and starts nodes only after. A wiped single node therefore waits for ever and says so,
instead of coming back as a new cluster that gives out the old receipt ids.

## Files and certificates

A node's file has its certificates inside it: one file to copy, and one rename to renew. The node reads it again at most every 5 s, prompted by a handshake but
not holding it up. A signal to reload would be one more step to forget. The authority's key is on no node, so a stolen node cannot make others; the price
is that renewal is by hand, every two years, with an alert. Certificates are dated 60 days back, for clinics whose clocks have stopped.

Metrics on the public port need the administrator's token, which a Prometheus server should not hold. A fourth role would be one more thing to
enrol and rotate, and would not work on a node with an empty disk, so there is an optional plain port. No label names a site.

## Tokens

Whoever enrols makes the token, syncs it to the credentials file, and only then sends its hash. The other order has a moment in which the cluster
knows a token that nobody holds. This way a repeat finds the file and sends the same hash. Rotation writes `FILE.pending` first, since until the
answer comes either token may be the good one. Rotating the administrator's own token can succeed and still end in `bad_token`, from the
client's retry, so that command tries the new token and believes only that.
