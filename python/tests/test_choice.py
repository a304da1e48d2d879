"""The order in which a link tries the nodes."""

from types import SimpleNamespace
from typing import Any

import pytest

from logitx._choice import Choice


@pytest.mark.parametrize("is_grouped", [False, True])
@pytest.mark.parametrize("zones", ["abc" * 2, "abc" * 3, "abc" * 4, "abc" * 5, "abcde" * 2, "abcde" * 3])
def test_the_second_node_is_in_another_zone_and_not_the_same_for_all(zones: str, is_grouped: bool) -> None:
    nodes = [f"{zone}{n}" for n, zone in enumerate(sorted(zones) if is_grouped else zones)]
    addresses: Any = SimpleNamespace(current=nodes, beginning_with=lambda first: [first, *set(nodes) - {first}])
    for first in nodes:
        orders = [Choice(addresses).in_order(first) for _ in range(60)]
        assert all(sorted(order) == sorted(nodes) and order[1][0] != first[0] for order in orders)
        assert len({order[1] for order in orders}) > 1
