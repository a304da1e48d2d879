# SEC-9. A node with an empty disk took the administrator's first token after a rotation, and refused the present one

State: fixed.

**How it showed.** After `admin rotate`, a waiting node with an empty disk answered `/v1/status` and `/metrics` to the replaced token, and 503 to the present one.

**Cause.** Such a node knows the token only from its file, and nothing ever changed the hash there.

**Fix.** `admin rotate` writes the new hash into the nodes' files beside the credentials, and says to copy them out. `node add` and `node replace` write the present hash into every file of the set-up directory.
A host that is left with its old file still behaves as before while its disk is empty, since it has nothing else to go by. The command's help says so.
An independent check found that the command also rewrote a host's `node.json` if the credentials lay beside it, and so changed its owner. It now changes only files that are named for their node.

**Test.** `TestANodeWithAnEmptyDiskRefusesTheAdministratorsFirstTokenOnceItIsReplaced`, with a file from before the rotation and with a new one.
