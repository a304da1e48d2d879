"""`unreadable=` names rows by their numbers."""

from pathlib import Path
from typing import Any

import numpy as np
import pytest

import logitx


@pytest.mark.parametrize("mask", [np.arange(20) == 7, [False] * 20])
def test_a_mask_is_not_taken_for_the_rows_0_and_1(file: Path, mask: Any) -> None:
    with logitx.Site(file) as site:
        model = site.new_model(site.generation())
        with pytest.raises(logitx.BadInputError, match="flatnonzero"):
            site.submit(model, 0, logits=np.full((20, 3), 2.0), unreadable=mask)
        site.submit(model, 0, logits=np.full((20, 3), 2.0), unreadable=np.flatnonzero(mask))
