"""Invitations, from the operator's commands to a clinic's receipts."""

import json
import subprocess
import sys
import textwrap
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pytest
from steps import drain, outcomes, submit

import logitx
from lab.cluster import Cluster
from logitx._agent.join import join
from logitx._agent.problems import ProblemError
from logitx._link import Link


@pytest.fixture(autouse=True)
def _at_the_clinic(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    (tmp_path / "clinic").mkdir()
    monkeypatch.chdir(tmp_path / "clinic")


def invite(cluster: Cluster, exchange: str, *names: str, lasting: str = "14d") -> dict[str, str]:
    Path("../sites.csv").write_text("name,kind,region\n" + "".join(f"{name},clinic,north\n" for name in names))
    cluster.run("site", "import", "../sites.csv", "--exchange", exchange, "--out-dir", "../codes", "--invite", lasting)
    return {name: Path(f"../codes/{name}.txt").read_text().strip() for name in names}


def files() -> list[str]:
    return sorted(path.name for path in Path().iterdir() if path.is_file())


def test_a_clinic_joins_and_uploads(cluster: Cluster, exchange: str) -> None:
    code = invite(cluster, exchange, "ann")["ann"]
    done = subprocess.run([sys.executable, "-m", "logitx._agent", "join", code], capture_output=True, text=True)
    assert (done.returncode, done.stderr, files()) == (0, "", ["ann.json"])
    assert Path("ann.json").stat().st_mode & 0o077 == 0
    with logitx.Site("ann.json") as site:
        submit(site, 1, [3])
        assert outcomes(drain(site)) == [(3, 1)]
    assert "site ann: joined" in cluster.run("audit-log")

    before = Path("ann.json").read_text()
    with pytest.raises(ProblemError, match="works only once"):
        join(code, None, print)
    assert (files(), Path("ann.json").read_text()) == (["ann.json"], before)


def test_of_several_who_have_one_code_only_one_joins(cluster: Cluster, exchange: str) -> None:
    code = invite(cluster, exchange, "ann")["ann"]
    with ThreadPoolExecutor(4) as pool:
        tries = [pool.submit(join, code, Path(f"{n}.json"), print) for n in range(4)]
    assert sum(isinstance(attempt.exception(), ProblemError) for attempt in tries) == 3
    (winner,) = files()
    with logitx.Site(winner) as site:
        assert site.generation() == 1


def test_a_crash_after_the_code_is_spent_loses_nothing(
    cluster: Cluster, exchange: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    code, call = invite(cluster, exchange, "ann")["ann"], Link.call

    def crash_after(*args: Any, **request: Any) -> None:
        call(*args, **request)
        raise KeyboardInterrupt

    with monkeypatch.context() as patch:
        patch.setattr(Link, "call", crash_after)
        with pytest.raises(KeyboardInterrupt):
            join(code, None, print)
    join(code, None, print)
    with logitx.Site("ann.json") as site:
        assert (site.generation(), files()) == (1, ["ann.json"])


def test_a_rotation_waits_for_its_clinic(cluster: Cluster, exchange: str) -> None:
    file = cluster.enrol(exchange, Path("ann.json")).rename("credentials.json")
    old = Path("../old.json")
    old.write_text(file.read_text())
    code = cluster.run("site", "invite", "ann", "--exchange", exchange)
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        assert outcomes(drain(site)) == [(0, 1)]

    Path("../mail.txt").write_text(textwrap.fill(code, 72))
    join("../mail.txt", None, print)
    assert files() == ["credentials.json"]
    with logitx.Site(file) as site:
        submit(site, 2, [0])
        assert outcomes(drain(site)) == [(0, 2)]
    with logitx.Site(old) as site, pytest.raises(logitx.CredentialsError):
        site.standing()


def test_a_repeated_import_renews_only_the_codes_that_have_expired(cluster: Cluster, exchange: str) -> None:
    late = invite(cluster, exchange, "late", lasting="1s")["late"]
    first = invite(cluster, exchange, "ann", "bob")
    join(first["ann"], None, print)
    time.sleep(1)
    with pytest.raises(ProblemError, match="expired"):
        join(late, None, print)
    sites = json.loads(cluster.run("site", "list", "--exchange", exchange, "--json"))["sites"]
    assert [site["name"] for site in sites if site.get("not_joined")] == ["late", "bob"]

    second = invite(cluster, exchange, "ann", "bob", "late", "new")
    assert first.items() < second.items()
    for name in ("bob", "late", "new"):
        join(second[name], None, print)


def test_mistakes_spend_no_code_and_replace_no_other_file(cluster: Cluster, exchange: str) -> None:
    code = invite(cluster, exchange, "ann")["ann"]
    other = cluster.enrol(cluster.exchange(), Path("ann.json"))
    before = other.read_text()
    for given, words in [
        (code[:-5], "missing"),
        (code[:40] + "é" + code[41:], "missing"),
        ("x" + code, "begins with"),
        ("ann.json", "begins with"),
        ("", "begins with"),
    ]:
        with pytest.raises(ProblemError, match=words):
            join(given, None, print)
    with pytest.raises(ProblemError, match="is not for ann"):
        join(code, other, print)
    join(code, None, print)
    assert (files(), other.read_text()) == (["ann.json", f"{exchange}-ann.json"], before)


def test_a_code_of_another_authority_does_not_take_a_site_over(cluster: Cluster, exchange: str) -> None:
    code = invite(cluster, exchange, "ann")["ann"]
    file = Path("ann.json")
    join(code, file, print)
    file.write_text(before := json.dumps(json.loads(file.read_text()) | {"ca": "the site's own cluster's"}))
    code = cluster.run("site", "invite", "ann", "--exchange", exchange)
    with pytest.raises(ProblemError, match="another authority"):
        join(code, file, print)
    assert (files(), file.read_text()) == (["ann.json"], before)

    file.rename("ann.old")
    join(code, file, print)
    assert files() == ["ann.json", "ann.old"]


def test_an_interrupted_join_can_be_repeated_after_another_has_taken_its_name(
    cluster: Cluster, exchange: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    code, call = invite(cluster, exchange, "ann")["ann"], Link.call

    def crash_after(*args: Any, **request: Any) -> None:
        call(*args, **request)
        raise KeyboardInterrupt

    with monkeypatch.context() as patch:
        patch.setattr(Link, "call", crash_after)
        with pytest.raises(KeyboardInterrupt):
            join(code, None, print)
    cluster.enrol(cluster.exchange(), Path("ann.json").absolute())
    join(code, None, print)
    assert files() == ["ann.json", f"{exchange}-ann.json"]
