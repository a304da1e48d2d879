"""Draws docs/machines.png from the results beside it: .venv/bin/python comparisons/plot_machines.py, after make demo."""

from pathlib import Path

import matplotlib.pyplot as plt
import numpy as np

HERE = Path(__file__).parent
runs = np.genfromtxt(HERE / "results/machines.csv", delimiter=",", names=True)
soak = np.genfromtxt(HERE / "results/soak.csv", delimiter=",", names=True)
figure, (growth, level) = plt.subplots(1, 2, figsize=(10, 3.6), layout="constrained")

held = np.maximum(runs["p99_ms"], runs["hot_shard_p99_ms"]) <= 1000
for chosen, face, label in ((held, "#0b7a83", "p99 within 1 s, hot shard too"), (~held, "none", "a longer wait")):
    growth.scatter(runs["machines"][chosen], runs["counted_per_s"][chosen] / 1000, facecolors=face, edgecolors="#0b7a83", label=label)
growth.set_xticks([3, 5, 6, 9, 15], ["3", "5", "6", "9", "15"])
growth.set(title="Every 60 s run", xlabel="8-core machines (from 6 on, in three zones)", ylabel="thousand uploads a second", ylim=0)

for column, label in (("payloads_mib", "payloads on disk"), ("rss_mib", "memory"), ("state_mib", "state on disk")):
    level.plot(soak["seconds"] / 60, soak[column] / 1024, label=label)
level.set(title="One node, at 25,360 uploads a second", xlabel="minutes", ylabel="GiB", ylim=0)

for axes in (growth, level):
    axes.legend(frameon=False)
    axes.spines[["top", "right"]].set_visible(False)
figure.savefig(HERE.parent / "docs/machines.png", dpi=90)
