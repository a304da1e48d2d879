# Packed payloads

Nodes store and send each other payloads in a Rice code, which makes real predictions 1.5 times smaller and unpacks in under 2 microseconds.
The digest, the quota and every reader still see the unpacked content.
