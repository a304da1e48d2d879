# OUT-1. A clean reboot beside a node that lost its large packets stopped the cluster

State: fixed.

**How it showed.** Of three nodes, one lost its large packets and another rebooted cleanly. The two healthy nodes then refused everything for 25 s, until the fault ended.

**Cause.** The rebooting node left its marker with the first voter that offered. Small messages still passed on the half-deaf node's old connections, but the next process could not open a new one to it.

**Fix.** An offer says whether its sender is slow, and the rebooting node knows on which of its links large probes fail. It passes such an offer over for up to 1.5 s while another voter that it has lately heard may make a better one. A fault that is too new for either node to have noticed it, or that begins during the reboot, still costs the marker, as the death of the holder does.

**Cost.** A shutdown can take 1.5 s longer, within the same limit of 3 s. Reports have a new field.

**Test.** `TestACleanRebootBesideANodeThatLosesLargePacketsIsNoOutage` and `TestASlowNodeHoldsTheMarkerIfNoOtherOffers`.

**Independent check.** It found nothing, and saw the test fail with the fix taken out.

The case that first showed it was run again: four reboots beside a node that loses large packets, with the healthy offer 0.3 s late. The longest gap after a start was 2.1 s.
