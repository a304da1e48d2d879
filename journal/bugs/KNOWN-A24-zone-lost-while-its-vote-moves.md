# KNOWN-A24. Losing one zone while its vote moves stops the whole cluster

State: open.

**How it showed.** In the simulation, a zone lost power after each step of `logitx node remove` on its voter. After one of those steps the two other zones gave no receipt until it was back. Nothing is lost, and the window is normally two commits long.

**Cause.** Between the promotion of the new voter and the dismissal of the old one, that zone has two of four votes. By reading, `logitx node replace` of a voter has the mirror window, with two voters.

**Fix.** None has been tried. No order of single changes helps, since three voters become two or four, and one zone then has half. It needs Raft's joint consensus, with majorities, roll calls and deposits that ask both sets of voters.

**Test.** `TestTheOtherZonesGoOnIfAZoneIsLostWhileItsVoteMoves`, which is expected to fail.
