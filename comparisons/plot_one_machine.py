"""Draws docs/one-machine.png from the results beside it: .venv/bin/python comparisons/plot_one_machine.py, after make demo."""

import csv
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
FIRST_VERSION = "0fb81e2"
COLUMNS = {"0.9": "22,800 a second", "1": "25,360 a second"}
PANELS = (  # column, title, aim
    ("p99_ms", "p99, ms", 100),
    ("cpu_s_per_100k", "CPU-seconds for 100,000 uploads", 16),
    ("peak_rss_mb", "The largest node, MB", None),
)

runs = list(csv.DictReader((HERE / "results/one-machine.csv").read_text().splitlines()))
figure, panels = plt.subplots(1, 3, figsize=(10, 3.2), layout="constrained")
for axes, (column, title, aim) in zip(panels, PANELS, strict=True):
    for first, shift, colour, label in ((True, -0.12, "#999999", "the first version"), (False, 0.12, "#0b7a83", "now")):
        chosen = [run for run in runs if (run["commit"] == FIRST_VERSION) == first]
        places = [list(COLUMNS).index(run["scale"]) + shift for run in chosen]
        axes.scatter(places, [float(run[column]) for run in chosen], color=colour, alpha=0.8, label=label)
    if aim:
        axes.axhline(aim, color="#b3541e", linestyle="--", linewidth=1, label="aim at 25,000")
    axes.set_xticks(range(len(COLUMNS)), COLUMNS.values())
    axes.set(title=title, xlim=(-0.5, 1.5), ylim=0)
    axes.spines[["top", "right"]].set_visible(False)
figure.legend(*panels[0].get_legend_handles_labels(), loc="outside lower center", ncols=3, frameon=False)
figure.savefig(HERE.parent / "docs/one-machine.png", dpi=90)
