# L-26. A cut-off node shows its status to a token that has ended

State: partly fixed, and the rest is a limit.

**Found by** a reading of the page on security.

**How it showed.** A node that has missed a rotation shows the old token its status, activity and metrics. That page also says that an invitation's code is unsigned, and that a local user can take a marker's directory in `/dev/shm`.

**Cause.** Those routes need no majority, so that an operator can see why there is none.

**Fix of the status.** The poll for the status now carries the hash of the caller's token, and any node that knows it to have ended says so. The status, activity, metrics and dry runs are then refused.
While no majority confirms the token, the first three leave out the exchanges, the sites and the charts of traffic. They still say how each node is, and why it waits.

**Fix of the directory.** If a stranger has the name, the node makes a directory with a random ending, and finds it again by its owner. It never keeps two markers.
A directory of root's or of the data's owner is still refused, since it may hold the true marker.

**Fix of the code.** `logitx-site join --credentials FILE` let a code of any authority replace a site's file, and the running agent then sent its predictions there. That is now refused until the file has been renamed.

**What cannot be fixed.** A node that hears from nobody cannot tell two cases apart. In one, the others are dead, and the token's holder is the operator who must learn that. In the other, they are running, and have ended the token.
Demanding the node's file too would end the promise that one token is enough for `status`, and would blind monitoring in every outage. So an ended token still learns there how the nodes are, with their own counters, and gets the dry runs.

A new site knows nothing but its code. A forged one is a true code of the forger's cluster, and a signature would be checked with a key from the same code. Only the way by which it is sent can protect it.

**Cost.** A node with no majority lists no exchanges in its status. A scrape on the public port and a request for activity each poll the other nodes once more.

**Tests.** `TestANodeThatHasMissedARotationShowsTheOldTokenNoStatus`, `TestANodeWithNoMajorityTellsATokenOnlyWhyItWaits`, `TestAStrangerWhoTakesTheMarkersNameDoesNotKeepANodeFromStarting` and `test_a_code_of_another_authority_does_not_take_a_site_over`.
`TestANodeThatHearsFromNobodyShowsAnEndedTokenNothing` is expected to fail.
