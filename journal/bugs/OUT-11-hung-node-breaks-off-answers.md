# OUT-11. A node with a hung disk that is then cut off breaks off a few answers

State: open.

**How it showed.** In both of [the later runs](../stall-runs.md#the-commands-of-out-4-out-5-and-out-6) of the independent check's command for OUT-5, in the scene `hung-then-cut`. Within 30 ms of the node's first refusal, the answers to 15 and 16 uploads ended with no reason.
A client takes that for an unknown outcome and sends them again, and the other nodes served throughout. The scene alone, played twice at 122d618, did not show it, so we do not know whether it is new.

**Cause.** It has not been traced. In those minutes the node closed about 1,800 connections to make room on its port, as in [OUT-5](OUT-5-starved-node-refuses-late.md), and these may have been among them.

**Fix.** None has been tried.

**Test.** There is none but that command, which needs root.
