"""The dashboard, in a real browser against real nodes."""

import csv
import json
import os
import shutil
import signal
from collections.abc import Iterator
from contextlib import closing
from pathlib import Path

import pytest
from playwright.sync_api import Browser, Page, expect, sync_playwright
from steps import drain, submit

import logitx
from lab.cluster import Cluster

HOSTILE = "<img src=x onerror=alert(1)><b id=planted>"
QUIET = ["--disable-gpu", "--disable-quic", "--disable-background-networking", "--disable-component-update"]


@pytest.fixture(scope="module")
def browser() -> Iterator[Browser]:
    program = shutil.which(os.environ.get("CHROMIUM", "chromium"))
    assert program, "run make chromium"
    expect.set_options(timeout=120_000)
    with sync_playwright() as playwright, closing(playwright.chromium.launch(executable_path=program, args=QUIET)) as b:
        yield b


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """Holds every test to these rules: one origin, no dialog, and no error but a call that the API did not grant."""
    with closing(browser.new_context(ignore_https_errors=True)) as context:
        context.set_default_timeout(120_000)
        page = context.new_page()
        origins: set[str] = set()
        errors: list[str] = []
        context.on("request", lambda request: origins.add("/".join(request.url.split("/")[:3])))
        page.on("pageerror", lambda error: errors.append(str(error)))
        page.on("dialog", lambda dialog: errors.append(f"a dialog: {dialog.message}"))
        page.on(
            "console",
            lambda m: (
                errors.append(m.text) if m.type in ("error", "warning") and "/v1/" not in m.location["url"] else None
            ),
        )
        yield page
        assert (len(origins), errors) == (1, [])


def log_in(page: Page, cluster: Cluster, node: int = 0) -> None:
    page.goto(cluster.credentials["addresses"][node])
    page.set_input_files("#file", cluster.admin)
    page.get_by_role("button", name="Log in").click()
    expect(page.locator("main")).to_be_visible()


def look_up(page: Page, query: str, answer: str) -> None:
    page.fill("#query", query)
    page.get_by_role("button", name="Look up").click()
    expect(page.locator("#found")).to_contain_text(answer)


def test_only_the_administrator_gets_in(page: Page, cluster: Cluster, file: Path) -> None:
    page.goto(cluster.credentials["addresses"][0])
    for token, words in [("", "Give the"), ("lx_wrong", "token"), (json.loads(file.read_text())["token"], "admin")]:
        page.reload()
        page.fill("#token", token)
        page.get_by_role("button", name="Log in").click()
        expect(page.locator("#login-error")).to_contain_text(words)
        expect(page.locator("main")).to_be_hidden()
        assert page.evaluate("sessionStorage.length") == 0

    page.fill("#token", cluster.credentials["token"])
    page.keyboard.press("Enter")
    expect(page.locator("#verdict")).to_have_text("Healthy")
    page.reload()
    expect(page.locator("#summary")).to_contain_text("can survive the loss of any 1")
    assert page.context.cookies() == []
    page.get_by_role("button", name="Log out").click()
    expect(page.locator("#login")).to_be_visible()
    assert page.evaluate("sessionStorage.length + localStorage.length") == 0


def test_receipts_and_versions_are_found(page: Page, cluster: Cluster, exchange: str, file: Path) -> None:
    with logitx.Site(file) as site:
        for seed in (1, 2):
            submit(site, seed, [5])
            drain(site)
    log_in(page, cluster)
    page.select_option("#exchange", exchange)
    look_up(page, f"{exchange}:5:1:clinic", "It was replaced in version 2.")
    page.get_by_role("button", name="version 2").click()
    expect(page.locator("#found")).to_contain_text(
        "Version 2 of shard 5 was made in generation 1, and lists 1 receipt."
    )
    page.get_by_role("button", name=f"{exchange}:5:2:clinic").click()
    expect(page.locator("#found")).to_contain_text("It is live")
    look_up(page, "5:1", f"{exchange}:5:1:clinic")
    look_up(page, "what?", "Type a receipt id")
    look_up(page, "4", "has had no upload")

    expect(page.locator("#coverage-note")).to_contain_text("0 of 8 have")
    square = page.evaluate("document.getElementById('coverage').clientWidth") / 20
    page.click("#coverage", position={"x": 5.5 * square, "y": square / 2})
    expect(page.locator("#found")).to_contain_text("Version 2 of shard 5")


def test_the_whole_network_with_hostile_names(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    exchange = cluster.exchange("--classes", HOSTILE, shards=4000, items=2)
    rows = [(f"site-{n}", "hospital" if n < 14 else "clinic", f"region {n % 14:02}") for n in range(633)]
    with (tmp_path / "sites.csv").open("w", newline="") as out:
        csv.writer(out).writerows([("name", "kind", "region"), *rows, ("constructor", "clinic", HOSTILE)])
    cluster.run("site", "import", tmp_path / "sites.csv", "--exchange", exchange, "--out-dir", tmp_path / "sites")
    with logitx.Site(tmp_path / "sites" / "site-0.json") as site:
        submit(site, 1, range(0, 4000, 20))
        drain(site)
    cluster.run("site", "revoke", "site-632", "--exchange", exchange)

    log_in(page, cluster)
    page.select_option("#exchange", exchange)
    expect(page.locator("#coverage-note")).to_contain_text("0 of 4,000 have 10 sites or more, and 200 have a hospital")
    expect(page.locator("#freshness-note")).to_contain_text("200 have a model of this generation")
    expect(page.locator("tr.region")).to_have_count(15)
    # What keeps it quick: no element for a shard, and none for a site until its region is opened.
    assert page.locator("main *").count() < 634

    page.get_by_role("button", name=HOSTILE).press("Enter")
    expect(page.locator("tr.site")).to_have_text(["constructorclinicnever00 B of 1.1 GB"])
    expect(page.get_by_role("button", name=HOSTILE)).to_be_focused()
    assert HOSTILE in (page.get_attribute("#about", "title") or "")
    look_up(page, f"{exchange}:0:1:{HOSTILE}", "receipt")
    expect(page.locator("#planted, img[src=x]")).to_have_count(0)

    page.fill("#filter", "t")
    expect(page.locator("tr.site")).to_have_count(634)
    page.fill("#filter", "site-632")
    expect(page.locator("tr.site")).to_contain_text(["revoked"])
    expect(page.locator("#trouble")).to_be_hidden()

    page.set_viewport_size({"width": 360, "height": 740})
    page.fill("#filter", "")
    assert page.evaluate("document.documentElement.scrollWidth") == 360


def test_nodes_that_go_down_are_shown(page: Page, tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 3)) as cluster:
        log_in(page, cluster)
        expect(page.locator("#about")).to_contain_text("No exchange yet")
        cluster.exchange()
        expect(page.locator("#regions")).to_contain_text("No site yet")

        cluster.signal("node3", signal.SIGKILL)
        expect(page.locator("#verdict")).to_have_text("Serving, needs attention")
        expect(page.locator("#nodes")).to_contain_text("node3 unreachable")
        expect(page.locator("#summary")).to_contain_text("cannot survive the loss")
        cluster.signal("node2", signal.SIGKILL)
        expect(page.locator("#summary")).to_contain_text("0 of 3 nodes are sound, and 2 are needed")
        expect(page.locator("#summary")).to_contain_text("node1 is waiting")
        expect(page.locator("#nodes")).to_contain_text("node2 unreachable")
        expect(page.locator("#verdict")).to_have_text("Not serving")
        cluster.signal("node1", signal.SIGKILL)
        expect(page.locator("#trouble")).to_contain_text("This node does not answer")
        expect(page.locator("#verdict")).to_have_text("Unknown")

        for node in ("node1", "node2", "node3"):
            cluster.restart(node)
        expect(page.locator("#verdict")).to_have_text("Healthy")
        expect(page.locator("#trouble")).to_be_hidden()
