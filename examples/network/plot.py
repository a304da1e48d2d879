"""The demo's picture."""

from __future__ import annotations

from collections.abc import Sequence
from pathlib import Path

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from .learners import STUDENT
from .outcome import GROUPS, Outcome, clinics, is_clinic
from .run import Run

_TITLES = {"xray": "Chest X-ray stand-in, 14 classes", "ecg": "ECG stand-in, 5 classes"}
_BLUE, _SKY, _ORANGE, _GREY = "#0072b2", "#56b4e9", "#d55e00", "#777777"


def plot(runs: Sequence[Run], outcomes: Sequence[Outcome], killed_at: float, path: Path) -> None:
    figure = Figure(figsize=(11, 3.6 * len(runs)), layout="constrained")
    rows = figure.subplots(len(runs), 2, width_ratios=(5, 3), squeeze=False)
    for (left, right), run, outcome in zip(rows, runs, outcomes, strict=True):
        _over_time(left, run, outcome, killed_at)
        _at_the_end(right, outcome)
        for axes in (left, right):
            axes.spines[["top", "right"]].set_visible(False)
    figure.legend(*rows[0][0].get_legend_handles_labels(), loc="outside lower center", ncols=5, frameon=False)
    path.parent.mkdir(parents=True, exist_ok=True)
    figure.savefig(path, dpi=110)


def _over_time(axes: Axes, run: Run, outcome: Outcome, killed_at: float) -> None:
    s = run.scenario
    ticks = range(1, s.ticks + 1)
    seconds = [tick * s.tick_s for tick in ticks]
    axes.axhline(outcome.pooled, color="black", linestyle="--", linewidth=1, label="pooled data")
    for names, color, label in (
        ([STUDENT], _ORANGE, "student (consensus only)"),
        ([m.name for m in s.members if clinics(satellite=False)(m)], _BLUE, "clinics on land lines"),
        ([m.name for m in s.members if clinics(satellite=True)(m)], _SKY, "clinics on satellite"),
    ):
        means = [np.mean([run.auroc(name, t) for name in names]) for t in ticks]
        axes.plot(seconds, np.array(means), color=color, label=label)
    alone = outcome.mean("alone", is_clinic)
    axes.axhline(alone, color=_GREY, linestyle=":", label="clinics alone")
    axes.set_ylim(alone - 0.05, max(outcome.pooled, outcome.student) + 0.02)
    if s.outage:
        start_s, end_s = (tick * s.tick_s for tick in s.outage)
        axes.axvspan(start_s, end_s, color="#eeeeee", zorder=0)
        axes.text((start_s + end_s) / 2, alone - 0.042, "a region is offline", ha="center", color="#444444")
    axes.axvline(killed_at * s.tick_s, color="#444444", linewidth=0.7)
    axes.text(killed_at * s.tick_s, alone - 0.042, "  it returns, and the leader is killed", color="#444444")
    axes.set_title(f"{_TITLES[s.task]}: {s.hospitals} hospitals, {s.clinics} clinics", loc="left")
    axes.set(xlabel="seconds", ylabel="macro AUROC", xlim=(0, s.ticks * s.tick_s))


def _at_the_end(axes: Axes, outcome: Outcome) -> None:
    names = [name for name, _ in GROUPS]
    alone, joined = ([outcome.mean(score, among) for _, among in GROUPS] for score in ("alone", "exchange"))
    axes.hlines(names, alone, joined, color="#cccccc", zorder=1)
    axes.scatter(alone, names, color=_GREY)
    axes.scatter(joined, names, color=_BLUE)
    axes.scatter([outcome.student], ["student"], color=_ORANGE)
    axes.axvline(outcome.pooled, color="black", linestyle="--", linewidth=1)
    axes.invert_yaxis()
    axes.set_title("Alone (grey), and in the exchange", loc="left")
    axes.set_xlabel("macro AUROC at the end")
