# Invitations

An import used to leave 634 lasting tokens with the operator and in 634 mailboxes, and a rotation cut a clinic off until somebody had carried a new file to it.
The choices below were made by reasoning; none was measured.

- **A code has the whole authority, and not its hash.** A hash would make it a quarter as long, but the clinic would have to fetch the authority over a connection that it cannot yet check,
  and a node with the operator's own certificate does not know what its clients should trust. Nobody types either form.
- **An invited site is enrolled at once,** with a token hash that no token has. So kinds, regions, the dashboard and the list of revocations need no second kind of site.
- **The old token works until the code is used.** So a planned rotation strands nobody. For a leak, the operator revokes first.
- **A restore or an override ends every invitation.** The lost part of the history may have spent any of them. For the same reason an import never takes up a code from an old file.
- **A site cannot replace its own token without a code,** or a thief could lock it out for good and stay.
- **`--invite` is off by default.** A credentials file works with any client and at level 0, and scripts expect it. The guide recommends codes.

Whoever uses a code first becomes the site. The clinic then gets a refusal that tells it to call the operator, whereas a copied file goes unnoticed.
