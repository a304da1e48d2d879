# LIB-30. One silent zone kept some Python sites waiting for 6 s

State: fixed.

**Found by** an independent check of sites on slow links.

**How it showed.** With 9 or 12 nodes, 1 to 2% of the sites tried three nodes of the paused zone in a row. They waited 6 s at 256 kbit/s, and 4 to 5 s on a fast link.

**Cause.** Each link drew its order of the nodes with no regard to zones.

**Fix.** Its second node is now a third to two thirds of the list away from the first, by a step that is no multiple of the number of zones. The cluster lists its addresses zone by zone.
Asking for the placement would have cost each start a request, and helped neither a first request nor a site behind a tunnel.

**Cost.** The sites of a failed node first move to 2 others of 9, or 4 of 12. Where a zone has over a third of the nodes, or credentials list them in no order and the site has not yet connected, the second node can still be in the same zone.

**Test.** `test_the_second_node_is_in_another_zone_and_not_the_same_for_all`. The first check waited for an order that can no longer be drawn. With the worst that can, its longest waits were 2.4 s and 1.5 s.
