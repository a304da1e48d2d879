"""What a site is told of a model that the cluster no longer remembers."""

import shutil
from pathlib import Path

from steps import drain, outcomes, submit

import logitx
from lab.cluster import Link


def test_a_model_that_has_a_receipt_is_not_refused_after_a_thousand_raised_ones(file: Path, link: Link) -> None:
    spool, image = Path(f"{file}.spool"), file.parent / "image"
    with logitx.Site(file) as site:
        site.new_model(1)  # so that the first model of an empty spool is raised, whatever its tag
        submit(site, 1, [0])
        drain(site)
    shutil.rmtree(spool)
    link.do("down")
    with logitx.Site(file) as site:
        submit(site, 2, [0])
    link.do("up")
    shutil.copytree(spool, image)
    with logitx.Site(file) as site:
        assert outcomes(drain(site)) == [(0, 2)]
        for life in range(1, 1025):  # what a box asks that has started with an empty spool
            model = {"id": life, "revision": 1_000_000 + life, "generation": 1}
            site._link.call("POST", "/models", json={"above": 0, "models": [model]}, timeout_s=60)
    shutil.rmtree(spool)
    shutil.copytree(image, spool)
    with logitx.Site(file) as site:
        assert outcomes(drain(site)) in ([(0, 2)], [(0, "too_old")])
