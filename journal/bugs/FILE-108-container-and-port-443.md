# FILE-108. The container could not listen on 443

State: fixed.

**Found by** an independent check of ordinary files and surroundings.

**How it showed.** The node ended with `bind: permission denied`.

**Cause.** It has the host's network, and had no capability.

**Fix.** The image has a second copy of the program with that capability, which `compose.yaml` runs. The first stays plain, since a file with a capability cannot be run where that has been dropped. The backup's unit needs systemd 244, which its guide now says.

**Test.** None, and Docker has not run these files. Under `setpriv`, as user 65532 with no new privileges, the plain program failed to listen on 443 and the copy with the capability served.
