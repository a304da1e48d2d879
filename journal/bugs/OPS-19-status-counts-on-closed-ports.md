# OPS-19. `status` counted on nodes at whose public addresses nothing answered

State: fixed.

**How it showed.** In an independent check of the operator's tools, two of three nodes listened on other ports than their addresses named. `status` said that the cluster could lose any one.

**Cause.** The command dials every node, but heeded only errors about certificates.

**Fix.** A refused connection or an unknown name also makes the node count as lost, if the credentials have that address.
So does silence there for 3.5 s beyond what the first answer took, which is how a firewall that drops packets shows. That time lets a first packet be lost twice.

**Cost.** `status` takes that much longer beside such a firewall. It sees only the way from its own machine.

**Tests.** `TestAnOperatorsSlipsAreRefusedOrReported` and `TestStatusDoesNotCountOnANodeWhosePublicPortDropsPackets`.
