"""How often a site may leave a node for its silence. test/lab/uploader/budget.go has the same rule."""

import math

from . import _clock
from ._pace import chance

FREE_MOVES, MOVE_EVERY_S = 4, 8.0
"""So many in quick succession, and then one in about so long. Faults do not come faster.

Silence that does is a cluster's that is too busy, and the handshakes of its sites would keep it so.
"""


class Budget:
    def __init__(self) -> None:
        self._repaid_at = -math.inf

    def spend(self) -> None:
        """The cost is random, so that sites which ran out together do not dial together."""
        self._repaid_at = max(self._repaid_at, _clock.now()) + MOVE_EVERY_S * chance.uniform(0.5, 1)

    def wait_s(self) -> float:
        """How long it is until the site may move."""
        return max(self._repaid_at - _clock.now() - (FREE_MOVES - 1) * MOVE_EVERY_S, 0.0)

    def is_owing(self) -> bool:
        """True after several moves in quick succession. The site then does not go home, which is one more."""
        return self._repaid_at - _clock.now() > MOVE_EVERY_S
