"""What the agent says as its model gets older."""

from __future__ import annotations

from types import SimpleNamespace as Parts
from typing import Any

import pytest

from logitx._agent.member import Member
from logitx._agent.record import Record


@pytest.mark.parametrize(("bound", "first_warned"), [(8, 4), (7, 4), (1, 1)])
def test_it_warns_from_half_of_the_bound(bound: int, first_warned: int) -> None:
    """A cluster's generation cannot be stopped at an exact number, so the agent's parts stand in for one."""
    settings = Parts(model=Parts(fixed=False, file="model.onnx"), learner=None, command=None)
    for age in range(bound + 1):
        record = Record(model_generation=1)
        context = Parts(record=record, settings=settings, generation=1 + age, bound=bound, period_s=60)
        context.top = Parts(file="site.toml")
        member: Any = Parts(context=context, _site=object())
        Member._judge_age(member)
        assert bool(record.age_warning) == (age >= first_warned), age
