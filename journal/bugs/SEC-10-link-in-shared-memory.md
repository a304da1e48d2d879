# SEC-10. A local user could make a node overwrite its own files through a link in /dev/shm

State: fixed.

**How it showed.** The marker's default directory was made before the node started, with a link named `witness`. The node wrote over the beginning of its own file.

**Cause.** The directory's name can be worked out, and the node opened the marker without asking whose the directory was.

**Fix.** Whenever it opens a marker directly under `/dev/shm`, the node first makes the directory, and refuses one that is a link, belongs to another user, or can be written by others.
Such a user can still keep the node from starting, which says why.

**Test.** `TestANodeDoesNotWriteItsMarkerThroughALinkThatSomebodyHasPlanted`.

An independent check tried it under umask 000, and found nothing.
