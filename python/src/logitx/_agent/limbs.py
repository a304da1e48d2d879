"""Which rows of a record make each lead that a model takes.

Any two limb leads give the other four, by the laws of Einthoven and Goldberger. So a missing one can be worked out,
and where a record has three or more, its signal shows whether their names are right.
"""

from __future__ import annotations

import itertools
from collections.abc import Callable, Mapping, Sequence
from typing import Any, NamedTuple

import numpy as np

from . import leads

_OF_I_AND_II = {"I": (1, 0), "II": (0, 1), "III": (-1, 1), "AVR": (-0.5, -0.5), "AVL": (1, -0.5), "AVF": (-0.5, 1)}
_MOST_ERROR = 0.2

Mix = dict[int, float]
"""The places of the rows whose sum is a lead, each with its factor."""
Rows = Callable[[int], Any]
"""Gives the row at a place in millivolts, or None if its unit is not known."""


class _Limb(NamedTuple):
    place: int
    sign: int | None
    """That which turns the row upright, if it is known."""
    is_alias: bool


def places(wanted: Sequence[str], names: Sequence[str]) -> list[int]:
    """Those of the rows that the wanted leads are made of, as far as the record has them."""
    used = []
    for lead in wanted:
        if found := leads.find(lead, names):
            used.append(found.place)
        elif _name(lead) in _OF_I_AND_II:
            used += [limb.place for limb in _limbs(wanted, names).values()][:2]
    return used


def mixes(wanted: Sequence[str], names: Sequence[str], row: Rows) -> list[Mix]:
    """Raises if a lead is missing, or if neither its name nor the signal shows which way up it is."""
    limbs = _tested(_limbs(wanted, names), names, row)
    taken_for: dict[int, str] = {}

    def signed(lead: str, place: int, sign: int | None) -> int:
        if sign is None:
            first, own = lead.split(leads.OR)[0], names[place]
            raise ValueError(
                f'the name of its lead "{own}" does not show whether it is inverted. Under leads, write '
                f'"{first}{leads.OR}{own}" if it is {first}, or "{first}{leads.OR}-{own}" if it is the opposite'
            )
        return sign

    def mix(lead: str) -> Mix:
        name, found = _name(lead), leads.find(lead, names)
        if found and leads.is_standard(name) and taken_for.setdefault(found.place, name) != name:
            raise ValueError(
                f'leads takes its lead "{names[found.place]}" for both {taken_for[found.place]} and {name}'
            )
        if found and name in limbs and limbs[name].place == found.place:
            upright = limbs[name].sign
            return {found.place: signed(lead, found.place, upright and upright * leads.sign(lead))}
        if found:
            return {found.place: signed(lead, found.place, found.sign)}
        if name not in _OF_I_AND_II or len(limbs) < 2:
            raise _missing(lead, wanted, names)
        pair = list(limbs)[:2]
        return {
            limbs[one].place: factor * leads.sign(lead) * signed(one, limbs[one].place, limbs[one].sign)
            for one, factor in zip(pair, _factors(pair, [name])[0].tolist(), strict=True)
        }

    return [*map(mix, wanted)]


def obey_laws(signal: Any, names: Sequence[str]) -> bool | None:
    """Whether the rows of a signal can be these leads. It is None if no limb lead follows from two others."""
    limbs = _limbs((), names)
    rows = _comparable([signal[limb.place] * leads.sign(names[limb.place]) for limb in limbs.values()])
    return None if rows is None else bool(_errors(list(limbs), rows, np.ones((1, len(limbs))))[0] <= _MOST_ERROR)


def _name(lead: str) -> str:
    return leads.plain([lead])[0]


def _limbs(wanted: Sequence[str], names: Sequence[str]) -> dict[str, _Limb]:
    """Those that the record has, in their usual order."""
    as_wanted = {_name(lead): lead for lead in wanted}
    limbs = {}
    for name in _OF_I_AND_II:
        lead = as_wanted.get(name, name)
        if found := leads.find(lead, names):
            limbs[name] = _Limb(found.place, found.sign and found.sign * leads.sign(lead), found.is_alias)
    return limbs


def _tested(limbs: dict[str, _Limb], names: Sequence[str], row: Rows) -> dict[str, _Limb]:
    """Of the signs that obey the laws, takes those that most names agree with. Some sound records obey none."""
    usable = {name: limb for name, limb in limbs.items() if row(limb.place) is not None}
    rows = _comparable([row(limb.place) for limb in usable.values()])
    if rows is None:
        return limbs
    claims = np.array([limb.sign or 0 for limb in usable.values()])
    tried = np.array(list(itertools.product((1, -1), repeat=len(usable))))
    errors = _errors(list(usable), rows, tried)
    lawful = np.flatnonzero(errors <= _MOST_ERROR)
    if not lawful.size:
        _check_aliases(usable, names, row)
        return limbs
    best = tried[min(lawful, key=lambda one: (-tried[one] @ claims, errors[one]))]
    if best @ claims <= 0:  # the laws hold just as well with every lead inverted
        return {name: limb._replace(sign=None) for name, limb in limbs.items()}
    return limbs | {
        name: limb._replace(sign=int(sign)) for (name, limb), sign in zip(usable.items(), best, strict=True)
    }


def _check_aliases(limbs: Mapping[str, _Limb], names: Sequence[str], row: Rows) -> None:
    """An alias is wrong if it breaks the laws, and another row would keep them."""
    for name in (name for name, limb in limbs.items() if limb.is_alias):
        pair = [other for other in limbs if other != name][:2]
        known = [row(limbs[one].place) * (limbs[one].sign or 1) for one in pair]
        fitting = []
        for place in sorted(set(range(len(names))) - {limbs[one].place for one in pair}):
            rows = None if row(place) is None else _comparable([*known, row(place)])
            if (
                rows is not None
                and _errors([*pair, name], rows, np.array([[1, 1, 1], [1, 1, -1]])).min() <= _MOST_ERROR
            ):
                fitting.append(place)
        if fitting and limbs[name].place not in fitting:
            taken, better = (names[place] or place + 1 for place in (limbs[name].place, fitting[0]))
            raise ValueError(
                f'leads takes its lead "{taken}" for {name}, but by its leads {" and ".join(pair)} that is "{better}". '
                "Correct the names under leads"
            )


def _comparable(rows: Sequence[Any]) -> Any:
    """The samples that all the rows have, less their means. It is None if no law can be tested on them."""
    if len(rows) < 3 or len({len(row) for row in rows}) > 1:
        return None
    stacked = np.array(rows, np.float64)
    stacked = stacked[:, ~np.isnan(stacked).any(axis=0)]
    if not stacked.size or not np.ptp(stacked[:2], axis=1).any():
        return None
    return stacked - stacked.mean(axis=1, keepdims=True)


def _factors(pair: Sequence[str], others: Sequence[str]) -> Any:
    """Those with which two limb leads add up to each of the others."""
    return np.array([_OF_I_AND_II[name] for name in others]) @ np.linalg.inv([_OF_I_AND_II[name] for name in pair])


def _errors(names: Sequence[str], rows: Any, signs: Any) -> Any:
    """For each row of signs, the worst misfit of a lead, as a share of the size of the first two."""
    laws = np.hstack([_factors(names[:2], names[2:]), -np.eye(len(names) - 2)]) * signs[:, None, :]
    products = rows @ rows.T
    return np.sqrt(np.abs(((laws @ products) * laws).sum(axis=2)).max(axis=1) / products.diagonal()[:2].mean())


def _missing(lead: str, wanted: Sequence[str], names: Sequence[str]) -> ValueError:
    """Only a lead whose name is not known, and which is not in use, may be the missing one."""
    first, used = lead.split(leads.OR)[0], places(wanted, names)
    unknown = [
        names[place] or str(place + 1)
        for place, name in enumerate(leads.plain(names))
        if place not in used and not (leads.is_standard(name) and leads.is_standard(_name(lead)))
    ]
    advice = (
        f'If one of {", ".join(unknown)} is that lead, give both names under leads, as in "{first}{leads.OR}NAME", '
        f'or "{first}{leads.OR}-NAME" if it is inverted'
        if unknown
        else "Export the record with that lead, or use a model that does without it"
    )
    return ValueError(f"it has no lead {lead}, only {', '.join(names)}. {advice}")
