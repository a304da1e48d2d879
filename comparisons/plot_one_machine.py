"""Draws docs/one-machine.png from the results beside it.

Run .venv/bin/python comparisons/plot_one_machine.py, after make demo.
"""

import csv
from pathlib import Path

import matplotlib.pyplot as plt

HERE = Path(__file__).parent
FIRST_VERSION = "0fb81e2"
PANELS = (  # scale, column, title, aim
    ("peak", "counted_per_s", "The peak, uploads a second", 25_000),
    ("1", "p99_ms", "p99 at 25,360, ms", 100),
    ("1", "cpu_s_per_100k", "CPU-seconds for 100,000", 16),
    ("1", "peak_rss_mb", "The largest node, MB", None),
)

runs = list(csv.DictReader((HERE / "results/one-machine.csv").read_text().splitlines()))
figure, panels = plt.subplots(1, len(PANELS), figsize=(11, 3.2), layout="constrained")
for axes, (scale, column, title, aim) in zip(panels, PANELS, strict=True):
    for place, colour in enumerate(("#999999", "#0b7a83")):
        values = [
            float(run[column]) for run in runs if run["scale"] == scale and (run["commit"] != FIRST_VERSION) == place
        ]
        axes.scatter([place] * len(values), values, color=colour, alpha=0.8)
    if aim:
        axes.axhline(aim, color="#b3541e", linestyle="--", linewidth=1, label="the aim")
    axes.set_xticks((0, 1), ("the first version", "now"))
    axes.set(title=title, xlim=(-0.5, 1.5), **({"yscale": "log"} if column == "p99_ms" else {"ylim": 0}))
    axes.spines[["top", "right"]].set_visible(False)
panels[0].legend(loc="lower right", frameon=False)
figure.savefig(HERE.parent / "docs/one-machine.png", dpi=90)
