# SEC-4. A replaced administrator's token could seize the cluster through a node that missed the rotation

State: fixed.

**How it showed.** One node was cut off during `admin rotate`. The holder of the old token asked that node for an override, and got it.
Once the cut healed, the other two nodes refused everything, and the third served only the old token.

**Cause.** An override is for a node without a majority, which can judge a token only by its own disk. The token was all that it asked for.

**Fix.** A confirmed override also needs a proof that the caller has that very node's file: an HMAC of the token's hash under the node's own key.
`logitx node override` finds the file beside the credentials, where `init` and `restore` write it, or takes it from `--config`. The node's file was chosen over
`authority.json` because that is kept offline and may be lost, while a node that runs always has its file. Whoever has the file can act as the node anyway.
A node that is cut off still shows the old token its status, activity, metrics and the dry run, since it cannot know better; docs/design/security.md now says so.

**Cost.** `POST /v1/override` has a new field, `proof`, without which `confirm` is refused as `forbidden`.

**Test.** `TestAReplacedAdministratorsTokenCannotTakeTheClusterOver`. `TestOverrideAfterTwoOfThreeDisksAreLost` now also tries a missing file and another node's.
The tests and the torture that call the route directly now send the proof, and are otherwise unchanged.

An independent check tried a renewed file that had not been copied out, and found nothing.
