"""Measures how often the agent refuses a site's table of cases, when it is sound and when its labels are misplaced.

    python -m lab.tables --runs 100 --first-seed 5000

It prints the rows of the table in journal/bugs/AGENT-100-labels-that-slip.md.
"""

from __future__ import annotations

import argparse
from collections.abc import Callable, Sequence
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

import logitx
from logitx._agent import learner, vetting
from logitx._agent.head import Consensus

Array = NDArray[Any]
_WIDTH = 64


@dataclass(frozen=True)
class Clinic:
    title: str
    cases: int = 120
    separations: tuple[float, ...] = (2.2, 2.2, 2.2)
    share: float = 0.2
    is_unlike: bool = False
    single_label: bool = False


CLINICS = (
    Clinic("40 cases", 40, share=0.4),
    Clinic("120 cases"),
    Clinic("120, unlike", is_unlike=True),
    Clinic("120, softmax", single_label=True),
    Clinic("400, 14 weak classes", 400, tuple(np.linspace(0, 1.8, 14)), 0.1),
)


def _in_last(change: Callable[[Array], Array]) -> Callable[[Array], Array]:
    return lambda y: np.c_[y[:, :-1], change(y[:, -1])]


def _shuffled(y: Array) -> Array:
    return np.random.default_rng(int(y.sum())).permutation(y)


FAULTS: dict[str, Callable[[Array], Array]] = {
    "slipped": lambda y: np.roll(y, 1, axis=0),
    "slipped from the middle": lambda y: np.r_[y[: len(y) // 2], np.roll(y, -1, axis=0)[len(y) // 2 :]],
    "shuffled": _shuffled,
    "two columns swapped": lambda y: np.c_[y[:, :-2], y[:, -1], y[:, -2]],
    "one column slipped": _in_last(lambda y: np.roll(y, 1)),
    "one column shuffled": _in_last(_shuffled),
    "one column inverted": _in_last(lambda y: 1 - y),
}
_CORRECTED = {"a slip corrected": "slipped", "half a slip corrected": "slipped from the middle"}
SOUND = ("the same", "doubled", "other patients", "a new scanner", "a tenth relabelled", *_CORRECTED)


def refusals(clinic: Clinic, seed: int, settings: Sequence[str] = ("both", "model", "consensus")) -> dict[str, bool]:
    """Tries every change on a clinic that has a `model`, a `consensus`, `both` or `neither`."""
    rng, classes, n = np.random.default_rng(seed), len(clinic.separations), clinic.cases
    x = logitx.Exchange("x", tuple(f"c{c}" for c in range(classes)), 1, 2000, single_label=clinic.single_label)
    rows = 2000 + 2 * n
    # Sicker patients have more of every finding.
    truth = (rng.random((rows, classes)) < clinic.share * 2 * rng.random((rows, 1))).astype(float)
    if clinic.single_label:
        truth = np.eye(classes)[rng.integers(classes, size=rows)]
    features = rng.standard_normal((rows, _WIDTH), np.float32)
    d = np.array(clinic.separations)
    features[:, :classes] += d * truth
    logits = d * features[:2000, :classes] - d**2 / 2 + np.log(clinic.share / (1 - clinic.share))
    odds = np.exp(logits)
    taught, untaught = (
        Consensus(np.full((1, classes), on), _WIDTH, single_label=x.single_label) for on in (True, False)
    )
    taught.add(0, features[:2000], odds / (odds.sum(axis=1, keepdims=True) if x.single_label else 1 + odds))
    f, y = features[2000:], truth[2000:]
    if clinic.is_unlike:
        f = (0.5 * f + 0.866 * f[:, rng.permutation(_WIDTH)]).astype(np.float32)
    tables = {
        "the same": (f[:n], y[:n]),
        "doubled": (f, y),
        "other patients": (f[n:], y[n:]),
        "a new scanner": (f[n:, rng.permutation(_WIDTH)], y[n:]),
        "a tenth relabelled": (f[:n], np.where(rng.random((n, 1)) < 0.1, y[n:], y[:n])),
        **dict.fromkeys(_CORRECTED, (f[:n], y[:n])),
        **{name: (f[:n], fault(y[:n])) for name, fault in FAULTS.items() if not (x.single_label and "one" in name)},
    }
    firsts = {"": y[:n], **{name: FAULTS[fault](y[:n]) for name, fault in _CORRECTED.items()}}
    refused = {}
    for setting in settings:
        consensus = taught if setting in ("both", "consensus") else untaught
        vet = partial(vetting.vet, consensus=consensus, exchange=x, reliable=consensus.known)
        before: dict[str, dict[str, Any]] = {}
        for name, first in firsts.items():
            before[name] = {"in_use": None, "last": None}
            if setting in ("both", "model"):
                in_use = learner.learn(f[:n], first, np.arange(n) % 4 == 0, consensus, x)[0].triage
                before[name] = {"in_use": in_use, "last": vet(f[:n], first, in_use=None, last=None)[1]}
        for name, table in tables.items():
            refused[f"{name}|{setting}"] = bool(vet(*table, **before.get(name, before[""]))[0])
    return refused


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--runs", type=int, default=100)
    parser.add_argument("--first-seed", type=int, default=5000)
    parser.add_argument("--jobs", type=int, default=3)
    args = parser.parse_args()
    with ProcessPoolExecutor(args.jobs) as pool:
        seeds = range(args.first_seed, args.first_seed + args.runs)
        runs = [list(pool.map(partial(refusals, clinic), seeds)) for clinic in CLINICS]

    def cell(of: list[dict[str, bool]], name: str) -> str:
        keys = [f"{name}|{setting}" for setting in ("both", "model", "consensus")]
        return " / ".join(f"{100 * np.mean([run[key] for run in of]):.0f}" for key in keys if key in of[0])

    print("| table |", *(f"{clinic.title} |" for clinic in CLINICS))
    for name in (*SOUND, *FAULTS):
        print(f"| {name} |", *(f"{cell(of, name) or '-'} |" for of in runs))


if __name__ == "__main__":
    main()
