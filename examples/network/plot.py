"""The demo's picture."""

from __future__ import annotations

import textwrap
from collections.abc import Sequence
from pathlib import Path

import numpy as np
from matplotlib.axes import Axes
from matplotlib.figure import Figure

from .learners import CONSENSUS, STUDENT
from .outcome import GROUPS, Outcome, clinics, is_clinic
from .run import Run

_TITLES = {"xray": "Chest X-ray stand-in, 14 classes", "ecg": "ECG stand-in, 5 classes"}
_BLUE, _SKY, _ORANGE, _GREEN, _RED, _GREY = "#0072b2", "#56b4e9", "#e69f00", "#009e73", "#c1121f", "#777777"


def plot(runs: Sequence[Run], outcomes: Sequence[Outcome], killed_at: float, path: Path) -> None:
    with_liars = [run for run in runs if run.scenario.compare_without_vote]
    heights = [3.4] * len(runs) + [2.6] * len(with_liars)
    figure = Figure(figsize=(11, sum(heights)), layout="constrained")
    rows = figure.subplots(len(heights), 2, width_ratios=(5, 3), height_ratios=heights, squeeze=False)
    for (left, right), run, outcome in zip(rows, runs, outcomes, strict=False):
        _over_time(left, run, outcome, killed_at)
        _at_the_end(right, outcome)
    for (left, right), run in zip(rows[len(runs) :], with_liars, strict=True):
        _labels_under_a_lie(left, run)
        _warnings(right, run)
    for axes in rows.flat:
        axes.spines[["top", "right"]].set_visible(False)
    figure.legend(*rows[0][0].get_legend_handles_labels(), loc="outside upper center", ncols=5, frameon=False)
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


def _labels_under_a_lie(axes: Axes, run: Run) -> None:
    s = run.scenario
    ticks = range(2, s.ticks + 1)
    published = [run.auroc(CONSENSUS, tick) for tick in ticks]
    axes.plot(
        [tick * s.tick_s for tick in ticks], published, color=_GREEN, linewidth=2, label="the published consensus"
    )
    means = np.array(run.watch.without_vote).reshape(-1, 2)
    label = "the same uploads averaged, with no vote"
    axes.plot(means[:, 0] * s.tick_s, means[:, 1], color=_RED, linestyle="--", linewidth=1, label=label)

    liars = [m.name for m in s.members if m.fault]
    axes.axvline(s.faults_at * s.tick_s, color="#444444", linewidth=0.7)
    place = {"y": 0.55, "transform": axes.get_xaxis_transform(), "color": "#444444"}
    axes.text(s.faults_at * s.tick_s, s=f"{', '.join(liars)} starts to lie  ", ha="right", **place)  # type: ignore[arg-type]
    if named_at := [n.tick for n in run.watch.named if n.site in liars and n.tick >= s.faults_at]:
        axes.axvline(named_at[0] * s.tick_s, color="#444444", linewidth=0.7, linestyle=":")
        after_s = (named_at[0] - s.faults_at) * s.tick_s
        axes.text(named_at[0] * s.tick_s, s=f"  it is named {after_s:.0f} s later", **place)  # type: ignore[arg-type]
    axes.legend(loc="lower left", frameon=False)
    axes.set_title(f"The labels of {s.name}, while a site lies", loc="left")
    axes.set(xlabel="seconds", ylabel="macro AUROC", xlim=(0, s.ticks * s.tick_s))


def _warnings(axes: Axes, run: Run) -> None:
    """The first warning of each site that has one at the end."""
    first = {n.site: n.sentence for n in reversed(run.watch.named) if n.site in run.watch.named_now}
    paragraphs = [textwrap.fill(f"{site}: {sentence}", 46) for site, sentence in first.items()]
    paragraphs.append("No other site has a warning." if first else "No site has a warning.")
    axes.text(0, 0.95, "\n\n".join(paragraphs), va="top", transform=axes.transAxes, in_layout=False, fontsize=9)
    axes.set_title("What the operator is told", loc="left")
    axes.set_axis_off()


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
