"""Draws docs/machines.png from the results beside it.

Run .venv/bin/python comparisons/plot_machines.py, after make demo.
"""

from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

HERE = Path(__file__).parent
runs = np.genfromtxt(HERE / "results/machines.csv", delimiter=",", names=True, dtype=None, encoding="utf-8")
soak = np.genfromtxt(HERE / "results/soak.csv", delimiter=",", names=True)
figure, (growth, level) = plt.subplots(1, 2, figsize=(10, 3.6), layout="constrained")

held = np.maximum(runs["p99_ms"], runs["hot_shard_p99_ms"]) <= 1000
first, national = runs["commit"] == "0fb81e2", runs["workload"] == "national"
# Runs at one rate are set side by side, so that none hides another.
keys = list(zip(runs["commit"], runs["machines"], runs["scale"], strict=True))
across = runs["machines"] + 0.25 * np.array([keys[:i].count(key) - 1 for i, key in enumerate(keys)]) - 0.9 * first
for kind, colour, label in (
    (~first & ~national, "#0b7a83", "634 sites"),
    (national, "#c2571a", "20,000 sites"),
    (first, "#777777", "the first version"),
):
    growth.scatter(across[kind & held], runs["counted_per_s"][kind & held] / 1000, s=14, color=colour, label=label)
    growth.scatter(
        across[kind & ~held], runs["counted_per_s"][kind & ~held] / 1000, s=14, facecolors="none", edgecolors=colour
    )
growth.set_xticks([3, 5, 6, 9, 15], ["3", "5", "6", "9", "15"])
growth.set(
    title="Every 60 s run; hollow if a p99 was over 1 s",
    xlabel="8-core machines (from 6 on, in three zones)",
    ylabel="thousand uploads a second",
    ylim=0,
)

for column, label in (("payloads_mib", "payloads on disk"), ("rss_mib", "memory"), ("state_mib", "state on disk")):
    level.plot(soak["seconds"] / 60, soak[column] / 1024, label=label)
level.set(title="One node, at 25,360 uploads a second", xlabel="minutes", ylabel="GiB", ylim=0)

for axes in (growth, level):
    axes.legend(frameon=False)
    axes.spines[["top", "right"]].set_visible(False)
figure.savefig(HERE.parent / "docs/machines.png", dpi=90)
