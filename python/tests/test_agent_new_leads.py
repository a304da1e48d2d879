"""A triage model that cannot take the site's cases gives way to one that can."""

from pathlib import Path

import numpy as np

from lab import agents, files
from lab.cluster import Cluster


def test_the_learner_goes_on_once_leads_is_set_as_it_asks(cluster: Cluster, tmp_path: Path) -> None:
    rng, exchange = np.random.default_rng(0), cluster.exchange(shards=1, items=10)

    def record(name: str, *leads: str) -> Path:
        path = tmp_path / f"{name}.hea"
        path.parent.mkdir(exist_ok=True)
        rng.normal(0, 200, (16, len(leads))).astype("<i2").tofile(path.with_suffix(".dat"))
        signals = "".join(f"{path.stem}.dat 16 200/mV 16 0 0 0 0 {lead}\n" for lead in leads)
        path.write_text(f"{path.stem} {len(leads)} 500 16\n{signals}")
        return path

    for n in range(10):
        record(f"reference/r{n}", "I")
    cluster.run("manifest", "build", tmp_path / "reference", "--items-per-shard", 10, "--match", "*.hea")
    cluster.run("manifest", "pin", tmp_path / "reference", "--exchange", exchange)
    cluster.enrol(exchange, tmp_path / "own.json")
    files.write_network(tmp_path / "backbone.onnx", (1, 16), ("Flatten", [], {}))
    settings = 'credentials = "own.json"\nreference = "reference"\nmodel.backbone = "backbone.onnx"\n'
    cases = [record(f"own/c{n}", *["I", "II"][: 1 + n // 40]) for n in range(80)]
    for count, leads in ((40, ""), (80, 'preprocess.leads = ["I"]')):
        files.write_cases(tmp_path / "cases.csv", cases[:count], ["c0"], np.arange(count)[:, None] % 2)
        (tmp_path / "site.toml").write_text(f'{settings}learn.cases = "cases.csv"\n{leads}')
        agents.command(tmp_path, "run", "--once")
    assert b'"leads": ["I"]' in (tmp_path / "triage.onnx").read_bytes()
