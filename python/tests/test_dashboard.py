"""The dashboard, in a real browser against real nodes."""

import csv
import json
import os
import re
import shutil
import signal
import threading
import time
from collections.abc import Iterator, Sequence
from contextlib import closing, contextmanager
from datetime import datetime
from pathlib import Path
from typing import Any

import numpy as np
import pytest
from playwright.sync_api import Browser, Page, expect, sync_playwright
from steps import drain, outcomes, submit

import logitx
from lab.cluster import Cluster, wait_for
from lab.known_bug import known_bug
from lab.simulated import Member, Network

HOSTILE = "<img src=x onerror=alert(1)><b id=planted>"
SERVING = re.compile("Healthy|Serving, needs attention")
"""Another test's exchange in the shared cluster may have fallen silent."""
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


def open_exchange(page: Page, cluster: Cluster, exchange: str) -> None:
    log_in(page, cluster)
    page.select_option("#exchange", exchange)


def expect_answer(page: Page, question: str, tone: str, headline: str, detail: str = "") -> None:
    expect(page.locator(f"#{question}-answer .answer.{tone}")).to_have_text(headline)
    expect(page.locator(f"#{question}-answer")).to_contain_text(detail)


def make_members(hospitals: int, clinics: int, regions: Sequence[str] = ("north",)) -> list[Member]:
    kinds = [("hospital", n) for n in range(hospitals)] + [("clinic", n) for n in range(clinics)]
    return [Member(f"{kind}-{n}", kind, regions[n % len(regions)], range(8)) for kind, n in kinds]


@contextmanager
def in_touch(network: Network, members: Sequence[Member]) -> Iterator[None]:
    """The sites keep calling, as working sites do."""
    stop = threading.Event()

    def call() -> None:
        while not stop.wait(0.5):
            network.call(members)

    calling = threading.Thread(target=call)
    calling.start()
    try:
        yield
    finally:
        stop.set()
        calling.join()


@contextmanager
def paused(cluster: Cluster, node: str) -> Iterator[None]:
    cluster.signal(node, signal.SIGSTOP)
    try:
        yield
    finally:
        cluster.signal(node, signal.SIGCONT)


def look_up(page: Page, query: str, answer: str) -> None:
    page.fill("#query", query)
    page.get_by_role("button", name="Look up").click()
    expect(page.locator("section:has(#found)")).to_contain_text(answer)


def test_a_site_does_not_get_in(page: Page, cluster: Cluster, file: Path) -> None:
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
    expect(page.locator("#verdict")).to_have_text(SERVING)
    page.reload()
    expect(page.locator("#summary")).to_contain_text("can survive the loss of any 1")
    assert page.context.cookies() == []
    page.get_by_role("button", name="Log out").click()
    expect(page.locator("#login")).to_be_visible()
    assert page.evaluate("sessionStorage.length + localStorage.length") == 0


def test_a_viewer_is_in_until_it_is_revoked(page: Page, cluster: Cluster, exchange: str, tmp_path: Path) -> None:
    file = tmp_path / "lead.json"
    cluster.run("user", "add", "lead", "--role", "viewer", "--out", str(file))
    page.goto(f"{cluster.credentials['addresses'][0]}/dashboard/?exchange={exchange}")
    page.set_input_files("#file", file)
    page.get_by_role("button", name="Log in").click()
    expect(page.locator("#verdict")).to_have_text(SERVING)
    expect(page.locator(".needs-majority").first).to_be_visible()
    expect(page.locator("#shards h2")).to_contain_text("how many sites")
    expect(page.locator("#query")).to_be_hidden()
    with logitx.Site(cluster.enrol(exchange, tmp_path / "clinic.json")) as site:
        submit(site, 1, [0])
        drain(site)
    page.click("#coverage", position={"x": 2, "y": 2})
    expect(page.locator("#chosen-shard")).to_contain_text("Shard 0: 1 site")
    page.locator("#coverage-note").get_by_role("button", name="7").press("Enter")
    expect(page.locator("#chosen-shard")).to_have_text("Shard 7 has no upload")
    cluster.run("user", "revoke", "lead")
    expect(page.locator("#login-error")).to_contain_text("revoked")


def test_the_address_names_the_exchange_that_is_shown(page: Page, cluster: Cluster, exchange: str) -> None:
    other = cluster.exchange()
    open_exchange(page, cluster, exchange)
    page.evaluate("location.hash = 'sites'")
    page.select_option("#exchange", other)
    page.go_back()
    expect(page.locator("#exchange")).to_have_value(exchange)
    page.goto(f"{cluster.credentials['addresses'][0]}/dashboard/?exchange=gone")
    expect(page.locator("#about")).to_contain_text("There is no exchange gone")


def test_an_address_that_named_no_exchange_gets_the_one_that_is_shown(page: Page, cluster: Cluster) -> None:
    made = {cluster.exchange(), cluster.exchange()}
    log_in(page, cluster)
    expect(page.locator("#exchange")).not_to_have_value("")
    first = page.input_value("#exchange")
    page.evaluate("location.hash = 'sites'")
    page.select_option("#exchange", min(made - {first}))
    page.go_back()
    expect(page.locator("#exchange")).to_have_value(first)
    expect(page).to_have_url(re.compile(f"exchange={first}$"))


def test_a_hospital_that_is_muted_in_every_class_leaves_the_map(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    members = make_members(5, 0)
    with closing(Network(cluster, tmp_path, members, ["mass", "edema"], shards=8)) as network:
        network.train(members)
        open_exchange(page, cluster, network.name)
        expect(page.locator("#coverage-key")).to_contain_text("Enough 8")
        for name in ("mass", "edema"):
            cluster.run("site", "mute", "hospital-0", "--exchange", network.name, "--class", name)
        expect(page.locator("#coverage-key")).to_contain_text("Under 5 hospitals 8Enough 0")
        expect(page.locator("#exchange-warnings")).not_to_contain_text("skill")
        expect(page.locator("#exchange-warnings")).to_contain_text("muted in every class")


def test_a_link_to_sites_finds_just_those_that_it_counts(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    regions = {"lakes": "lakes", "a-b": "lakes", "a_b": "hills", "hills": "lakes"}
    members = [Member(name, "hospital", region, range(2)) for name, region in regions.items()]
    with closing(Network(cluster, tmp_path, members, ["Af", "AF", "mass"], shards=2)) as network:
        network.train(members)
        for site, name in zip(regions, ("Af", "AF", "mass", "mass"), strict=True):
            cluster.run("site", "mute", site, "--exchange", network.name, "--class", name)
        cluster.run("site", "withdraw", "hills", "--exchange", network.name)
        open_exchange(page, cluster, network.name)
        listed = page.locator("#site-table td:first-child")
        for name, site in (("Af", "lakes"), ("AF", "a-b"), ("mass", "a_b")):
            page.locator("#classes tr", has_text=re.compile(name)).get_by_role("button", name="1 muted").click()
            expect(listed).to_have_text([site])
        page.locator("#region-table").get_by_role("button", name="lakes").click()
        expect(listed).to_have_count(3)
        page.locator("#site-table").get_by_role("button", name="lakes").click()
        expect(listed).to_have_text(["lakes"])
        expect(page.locator("#site-count")).to_contain_text("of its quota")
        page.locator("#region-table").get_by_role("button", name="hills").click()
        expect(listed).to_have_text(["a_b"])


def test_a_region_is_in_touch_once_its_first_site_has_started(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    members = make_members(0, 12)
    with closing(Network(cluster, tmp_path, members, ["mass"], shards=8)) as network:
        network.train(members[:1])
        open_exchange(page, cluster, network.name)
        expect(page.locator("#attention-list")).to_contain_text("11 sites Not started")
        expect_answer(page, "regions", "good", "None", "The one region is in touch")


def test_quick_presses_on_next_end_at_the_last_page(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    with closing(Network(cluster, tmp_path, make_members(0, 25), ["mass"], shards=8)) as network:
        open_exchange(page, cluster, network.name)
        expect(page.locator("#site-count")).to_contain_text("Showing 1 to 10 of 25")
        page.get_by_role("button", name="Next").evaluate("button => { for (const _ of Array(4)) button.click(); }")
        expect(page.locator("#site-count")).to_contain_text("Showing 21 to 25 of 25")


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

    expect(page.locator("#coverage-key")).to_contain_text("No upload 7Too few voices to vote 1")
    square = page.evaluate("document.getElementById('coverage').clientHeight")
    page.click("#coverage", position={"x": 5.5 * square, "y": square / 2})
    expect(page.locator("#found")).to_contain_text("Version 2 of shard 5")
    expect(page.locator("#coverage-note p")).to_have_text(["No upload: 0 to 4, 6 to 7", "Too few voices to vote: 5"])
    page.locator("#coverage-note").get_by_role("button", name="7").press("Enter")
    expect(page.locator("#found")).to_contain_text("has had no upload")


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
    expect(page.locator("#coverage-key")).to_contain_text("No upload 3,800Too few voices to vote 200")
    expect(page.locator("#freshness-key")).to_contain_text("Age 0\N{EN DASH}1 200")
    expect(page.locator("#region-table tbody tr")).to_have_count(15)
    expect(page.locator("#attention-list")).to_contain_text("632 sites Not started")
    # What keeps it quick: no element for a shard, and none for most sites until they are asked for.
    assert page.locator("main *").count() < 2 * 634

    page.locator("#region-table").get_by_role("button", name=HOSTILE).press("Enter")
    expect(page.locator("#site-table tbody tr")).to_contain_text([f"constructorNot startedclinic{HOSTILE}never"])
    expect(page.locator("#site-count")).to_contain_text("0 B of its quota of 1.1 GB")
    expect(page.locator("#class")).to_contain_text(HOSTILE)
    look_up(page, f"{exchange}:0:1:{HOSTILE}", "receipt")
    expect(page.locator("#planted, img[src=x]")).to_have_count(0)

    page.fill("#filter", "")
    page.get_by_role("button", name="Show more").click()
    seen: set[str] = set()
    places_of_next: set[int] = set()
    for first in range(1, 634, 100):
        if first > 1:
            page.get_by_role("button", name="Next").click()
        expect(page.locator("#site-count")).to_contain_text(f"Showing {first} to {min(first + 99, 634)} of 634 sites")
        places_of_next.add(page.get_by_role("button", name="Next").evaluate("button => button.offsetLeft"))
        seen.update(page.locator("#site-table td:first-child").all_inner_texts())
    assert len(seen) == 634
    assert len(places_of_next) == 1
    expect(page.get_by_role("button", name="Next")).to_be_focused()
    page.fill("#filter", "site-632")
    expect(page.locator("#site-table tbody tr")).to_contain_text(["Revoked"])
    expect(page.locator("#trouble")).to_be_hidden()

    page.set_viewport_size({"width": 360, "height": 740})
    page.fill("#filter", "")
    page.wait_for_function("() => document.documentElement.scrollWidth === 360")


def test_an_exchange_with_nothing_to_measure_says_so(page: Page, cluster: Cluster, exchange: str, file: Path) -> None:
    open_exchange(page, cluster, exchange)
    expect_answer(page, "consensus", "neutral", "Not measured", "no validation set")
    expect_answer(page, "attention", "neutral", "Nothing to go on")
    expect_answer(page, "regions", "neutral", "Not started")
    expect(page.locator("#measured")).to_be_hidden()

    with logitx.Site(file) as site:
        submit(site, 1, range(8))
        drain(site)
    expect_answer(page, "consensus", "warn", "It is not protected", "too few voices")
    expect(page.locator("#exchange-warnings")).to_contain_text("On 8 of 8 shards there are fewer than three voices")
    page.reload()
    expect(page.locator("#exchange")).to_have_value(exchange)


def test_the_consensus_is_seen_to_improve_and_then_to_fall(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    members = make_members(5, 0)
    flags = "--generation", "1s"
    with closing(Network(cluster, tmp_path, members, ["mass", "edema"], *flags, shards=8)) as network:
        open_exchange(page, cluster, network.name)
        expect_answer(page, "consensus", "neutral", "Too early to say")

        def train_until(noise: float, headline: str) -> None:
            for member in members:
                member.noise = noise

            def shown() -> bool:
                network.train(members)
                page.wait_for_timeout(500)
                return page.locator("#consensus-answer .answer").inner_text() == headline

            wait_for(headline, shown)

        train_until(3, "It is holding steady")
        train_until(1, "Yes, it is improving")
        expect(page.locator("#consensus-answer")).to_contain_text(re.compile(r"up from 0\.\d+ in generation"))
        page.locator("#classes").get_by_role("button", name="edema").click()

        def shows_the_figures() -> bool:
            """The page is up to 2 s behind the cluster, whose figures can still change after the last training."""
            figures = json.loads(cluster.run("exchange", "quality", network.name, "--json"))["classes"][1]
            both = [figures["validation_auroc"], figures["best_site_auroc"]]
            row = page.locator("#classes tbody tr", has_text="edema").locator("td").all_inner_texts()
            key = page.locator("#trend .key").text_content() or ""
            is_right = [float(cell) for cell in row[1:3]] == pytest.approx(both, abs=0.003)
            return is_right and f"Consensus {row[1]}Best single site {row[2]}" in key

        wait_for("the table and the chart to show the cluster's figures", shows_the_figures, timeout_s=10)
        train_until(3, "No, it got worse")


def test_liars_are_named_at_the_top(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    members = make_members(8, 20)
    with closing(Network(cluster, tmp_path, members, ["mass", "edema"], shards=8)) as network:
        network.train(members)
        page.set_viewport_size({"width": 390, "height": 740})
        open_exchange(page, cluster, network.name)
        expect(page.locator("#measured")).to_be_visible()
        expect_answer(page, "attention", "good", "None", "28 of 28 sites are in touch")

        members[5].lies = True
        network.train([members[5]])
        expect_answer(page, "attention", "bad", "1 site", "hospital-5")
        expect(page.locator("#attention-list .finding")).to_contain_text(["check the order of its rows"])
        expect(page.locator("#site-table tbody tr").first).to_contain_text("hospital-5Suspect predictions")
        expect(page.locator("#site-table tbody tr").first).to_contain_text("in doubt")
        expect_answer(page, "consensus", "warn", "It may be worse than it looks", "A hospital is suspect")

        # The AUROC stays as it was, because their validation predictions are honest.
        members[6].lies = True
        network.train([members[6]])
        expect_answer(page, "consensus", "bad", "It may be spoiled", "2 hospitals are suspect")
        for question in ("consensus", "attention", "regions"):
            expect(page.locator(f"#{question}-answer")).to_be_in_viewport(ratio=1)
        assert page.evaluate("document.documentElement.scrollWidth") == 390


def test_one_class_that_the_hospitals_miss_is_the_first_answer(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    members = make_members(8, 8, ["north", "south", "east", "west"])
    hospitals, clinics = members[:8], members[8:]
    for hospital in hospitals:
        hospital.blind = True
    classes = ["mass", *(f"other-{n}" for n in range(13))]
    with closing(Network(cluster, tmp_path, members, classes, shards=8)) as network:
        open_exchange(page, cluster, network.name)
        network.train(hospitals)
        clinics[0].noise = 0.5
        network.train(clinics[:1])
        mute = "site", "mute", clinics[0].name, "--exchange", network.name, "--class", "mass"
        cluster.run(*mute)  # or else the blind hospitals would sit out, and the class would not be behind
        expect(page.locator("#exchange-warnings")).to_contain_text("clearly worse than the best site in mass")
        expect(page.locator("#consensus-answer .answer")).to_have_text("Not in 1 class")
        expect(page.locator("#classes .state.warn")).to_have_count(1)
        expect(page.locator("#attention-list")).to_contain_text("The operator has muted it in mass")
        page.locator("#classes").get_by_role("button", name="1 muted").click()
        expect(page.locator("#site-table td:first-child")).to_have_text([clinics[0].name])
        assert "clearly behind" in cluster.run("exchange", "quality", network.name)

        cluster.run(*mute, "--undo")
        clinics[0].noise = clinics[1].noise
        network.train(clinics)
        expect_answer(page, "consensus", "warn", "Clinics decide 1 class", "no better than a guess in mass")
        expect(page.locator("#classes tbody tr", has_text="mass")).to_contain_text("Yielded")
        assert "8 of 8 hospitals yield" in cluster.run("exchange", "quality", network.name)


def test_groups_that_disagree_accuse_nobody(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    members = make_members(8, 8)
    for member in members:
        member.misreads = member.kind == "hospital"
    with closing(Network(cluster, tmp_path, members, ["mass", "edema"], shards=8, items=500)) as network:
        network.train(members)
        open_exchange(page, cluster, network.name)
        expect_answer(page, "consensus", "warn", "Clinics and hospitals disagree")
        expect(page.locator("#exchange-warnings")).to_contain_text("The clinics and the hospitals disagree on shard")
        expect_answer(page, "attention", "good", "None")


def test_a_site_is_listed_for_as_long_as_its_fault_lasts(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    members = make_members(3, 2)
    with closing(Network(cluster, tmp_path, members, ["mass"], shards=8)) as network:
        refused, unscored = members[3:]
        refused.shards = [8]
        with logitx.Site(tmp_path / "sites" / f"{unscored.name}.json") as site:
            submit(site, 1, [0])
            drain(site)
        network.train(members[:4])
        open_exchange(page, cluster, network.name)
        findings = page.locator("#attention-list .finding")
        expect(findings.filter(has_text="clinic-0 Being refused")).to_contain_text("shards that the exchange does not")
        expect(findings.filter(has_text="clinic-1 Not scored")).to_contain_text("validation set")

        refused.shards = [7]
        network.train([refused])
        expect(findings.filter(has_text="Being refused")).to_have_count(0)


def test_a_site_whose_fixed_model_is_forbidden_is_listed_as_being_refused(
    page: Page, cluster: Cluster, exchange: str, file: Path
) -> None:
    with logitx.Site(file) as site:
        model = submit(site, 1, [0], site.new_model(1, fixed=True))
        assert outcomes(drain(site)) == [(0, 1)]
        cluster.run("exchange", "set", exchange, "--forbid-fixed-models")
        time.sleep(3)  # two nodes may answer, and each knows the other's clock only roughly
        submit(site, 1, [1], model)
        with pytest.raises(logitx.SetAsideError, match="fixed"):
            site.flush(timeout_s=60)
    open_exchange(page, cluster, exchange)
    expect(page.locator("#attention-answer")).to_contain_text("Being refused", timeout=15_000)


def test_a_refused_site_stays_listed_though_the_ledgers_clock_has_lost_time(page: Page, tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        exchange = cluster.exchange()
        with logitx.Site(cluster.enrol(exchange, tmp_path / "clinic.json")) as site:
            model = submit(site, 1, [0], site.new_model(1, fixed=True))
            assert outcomes(drain(site)) == [(0, 1)]
            cluster.run("exchange", "set", exchange, "--forbid-fixed-models")
            submit(site, 1, [1], model)
            with pytest.raises(logitx.SetAsideError, match="fixed"):
                site.flush(timeout_s=60)
        with paused(cluster, "node1"):
            time.sleep(8)  # the ledger's clock makes up for only a part of a pause
        cluster.healthy_leader()
        open_exchange(page, cluster, exchange)
        expect(page.locator("#attention-answer")).to_contain_text("Being refused")


def test_a_restored_cluster_is_shown_as_closed_until_it_is_opened(page: Page, tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        cluster.exchange()
        cluster.run("backup", tmp_path / "backup")
        cluster.restore(tmp_path / "backup", closed=True)
        log_in(page, cluster)
        expect(page.locator("#verdict")).to_have_text("Closed to sites and readers")
        expect(page.locator("#summary")).to_contain_text("may have undone what was done after")
        cluster.run("open")
        expect(page.locator("#verdict")).to_have_text("Healthy")


def test_a_validation_set_that_is_awaited_is_the_first_answer(page: Page, tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        exchange = cluster.exchange()
        cluster.run("backup", tmp_path / "backup")
        np.save(tmp_path / "labels.npy", np.random.default_rng(0).integers(2, size=(200, 3), dtype=np.uint8))
        give = "exchange", "replace-validation", exchange, "--set", "spring", "--validation-labels"
        cluster.run(*give, tmp_path / "labels.npy")
        cluster.run("revocations", "--out", tmp_path / "list")
        cluster.restore(tmp_path / "backup", "--revocations", tmp_path / "list")
        open_exchange(page, cluster, exchange)
        expect_answer(page, "consensus", "bad", "It waits for its validation set", "the set spring")
        cluster.run(*give, tmp_path / "labels.npy")
        expect_answer(page, "consensus", "neutral", "Too early to say")


def test_sites_that_keep_their_weights_are_not_said_to_count_for_nothing(
    page: Page, cluster: Cluster, tmp_path: Path
) -> None:
    members = make_members(3, 0)
    with closing(Network(cluster, tmp_path, members, ["mass"], shards=8)) as network:
        network.train(members)
        labels = "--validation-labels", tmp_path / "labels.npy"
        cluster.run("exchange", "replace-validation", network.name, "--set", "spring", *labels)
        with logitx.Site(tmp_path / "sites" / f"{members[0].name}.json") as site:
            assert site.standing().weights[0].quality_weight >= 8, "its frozen score keeps its weight"
        open_exchange(page, cluster, network.name)
        expect(page.locator("#site-table")).to_contain_text(members[0].name)
        expect(page.locator("#attention-list")).not_to_contain_text("little or nothing", timeout=5_000)
        expect(page.locator("#attention-list")).to_contain_text("Score will lapse")


def test_a_generation_that_is_held_is_no_good_news(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    members = make_members(8, 0)
    with closing(Network(cluster, tmp_path, members, ["mass"], "--generation", "2s", shards=8)) as network:
        network.train(members)
        open_exchange(page, cluster, network.name)

        def shown() -> bool:
            network.train(members[:1])
            return page.locator("#consensus-answer .answer").text_content() == "Most sites have stopped"

        wait_for("the headline", shown)
        expect(page.locator("#exchange-warnings")).to_contain_text("is overdue")


def test_dark_regions_stand_out_and_tables_are_sorted_by_keyboard(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    members = make_members(3, 9, ["east", "north", "west"])
    with closing(Network(cluster, tmp_path, members, ["mass"], "--generation", "1s", shards=8)) as network:
        network.train(members)
        with in_touch(network, [m for m in members if m.region != "west"]):
            open_exchange(page, cluster, network.name)
            expect_answer(page, "regions", "bad", "1 of 3 regions", "In west, 4 sites have been silent")
            expect_answer(page, "attention", "warn", "1 site", "Hospital is silent: hospital-2")
            expect_answer(page, "consensus", "warn", "It has stalled", "No site has uploaded anything")
            rows = page.locator("#region-table tbody tr")
            expect(rows).to_contain_text(["westDark0 of 4", "eastIn touch4 of 4", "northIn touch4 of 4"])

            heading = page.locator("#region-table").get_by_role("button", name="Region")
            heading.press("Enter")
            expect(rows).to_contain_text(["east", "north", "west"])
            page.keyboard.press("Space")
            expect(rows).to_contain_text(["west", "north", "east"])
            expect(page.locator("#region-table th").first).to_have_attribute("aria-sort", "descending")

            # The order and the focus outlast a refresh that changes the rows.
            with in_touch(network, members):
                expect_answer(page, "regions", "good", "None", "All 3 regions are in touch")
                expect(rows).to_contain_text(["westIn touch", "north", "east"])
                expect(heading).to_be_focused()


def test_a_site_keeps_the_focus_when_its_row_moves(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    members = make_members(4, 0)
    for n, member in enumerate(members):
        member.name = f"the-regional-referral-hospital-of-the-north-{n}"
    with closing(Network(cluster, tmp_path, members, ["mass"], shards=8)) as network:
        network.train(members)
        page.set_viewport_size({"width": 360, "height": 740})
        open_exchange(page, cluster, network.name)
        names = page.locator("#site-table td:first-child")
        names.get_by_role("button", name=members[0].name).focus()
        assert names.first.evaluate("cell => cell.scrollWidth <= cell.clientWidth"), "the name is cut"

        cluster.run("site", "mute", members[2].name, "--exchange", network.name, "--class", "mass")
        expect(names.first).to_have_text(members[2].name)
        page.keyboard.press("Enter")
        expect(names).to_have_text([members[0].name])


def test_a_model_that_ranks_backwards_is_told_so(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    members = make_members(5, 0)
    with closing(Network(cluster, tmp_path, members, ["mass"], shards=8)) as network:
        network.train(members[1:])
        with logitx.Site(tmp_path / "sites" / f"{members[0].name}.json") as site:
            submit(site, 1, [0], site.new_model(1, validation_logits=2 - 4.0 * np.load(tmp_path / "labels.npy")))
            site.flush(timeout_s=60)
        open_exchange(page, cluster, network.name)
        expect(page.locator("#attention-list")).to_contain_text("the sign of its logits is probably flipped")


def test_a_frozen_node_is_blamed_and_the_others_are_offered(page: Page, tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 3)) as cluster:
        first, second = cluster.exchange(), cluster.exchange()
        open_exchange(page, cluster, first)
        look_up(page, "4", "has had no upload")
        page.select_option("#exchange", second)
        expect(page.locator("#found")).to_be_empty()
        look_up(page, "4", "has had no upload")

        with page.expect_response(re.compile("/overview")) as answer:
            pass
        answer.value.finished()
        with paused(cluster, "node1"):
            expect(page.locator("#trouble")).to_contain_text("This node is slow to answer")
            expect(page.locator("#trouble")).to_contain_text("may be serving without node1")
            expect_answer(page, "consensus", "neutral", "Unknown", "The node that serves this page")
            links = [link.get_attribute("href") for link in page.locator("#trouble a").all()]
            assert links == [f"{other}/dashboard/?exchange={second}" for other in cluster.credentials["addresses"][1:]]

            page.select_option("#exchange", first)
            expect(page.locator("#found")).to_be_empty()
            expect(page.locator(".needs-majority:visible")).to_have_count(0)
        expect(page.locator("#trouble")).to_be_hidden()


def receipts_by_second(page: Page) -> dict[int, float]:
    """What the chart is drawn from at the page's next refresh, without the seconds in which nothing happened."""
    activity: dict[str, Any] = {}

    def has_points() -> bool:
        with page.expect_response(re.compile("/v1/activity")) as answer:
            pass
        activity.update(answer.value.json())
        return bool(activity["points"])  # a node that had lost its past would give zeros

    wait_for("the node to confirm the token with a majority", has_points)
    end = int(datetime.fromisoformat(activity["end"].replace("Z", "+00:00")).timestamp())
    points = enumerate(reversed(activity["points"]))
    return {end - age: point["receipts_per_s"] for age, point in points if point["receipts_per_s"]}


def test_charts_keep_their_past_when_a_node_dies(page: Page, browser: Browser, tmp_path: Path) -> None:
    members = make_members(3, 21)
    with (
        closing(Cluster(tmp_path / "cluster", 3)) as cluster,
        closing(Network(cluster, tmp_path, members, ["mass"], shards=8)) as network,
        closing(browser.new_context(ignore_https_errors=True)) as elsewhere,
    ):
        network.train(members)  # the sites are spread over all three nodes
        log_in(page, cluster)
        wait_for("every receipt to be shown", lambda: sum(receipts_by_second(page).values()) == 8 * len(members))
        past = receipts_by_second(page)

        cluster.kill("node3")
        expect(page.locator("#events")).to_contain_text("node3 stopped answering")
        expect(page.locator("#rates .mark.bad")).not_to_have_count(0)
        page.reload()
        assert receipts_by_second(page) == past

        other = elsewhere.new_page()
        log_in(other, cluster, node=1)
        expect(other.locator("#events")).to_contain_text("node3 stopped answering")
        assert receipts_by_second(other) == past

        cluster.restart("node3")
        cluster.healthy_leader()
        log_in(other, cluster, node=2)
        expect(other.locator("#events")).to_contain_text(re.compile("node3 stopped answering.*node3 began to serve"))
        wait_for("node3 to have its past back", lambda: receipts_by_second(other) == past)


def test_nodes_that_go_down_are_shown(page: Page, tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 3)) as cluster:
        log_in(page, cluster)
        expect(page.locator("#no-exchange")).to_be_visible()
        cluster.exchange()
        expect(page.locator("#attention")).to_contain_text("no site yet")

        cluster.kill("node3")
        expect(page.locator("#verdict")).to_have_text("Serving, needs attention")
        expect(page.locator("#nodes")).to_contain_text("node3 unreachable")
        expect(page.locator("#summary")).to_contain_text("cannot survive the loss")
        cluster.kill("node2")
        expect(page.locator("#summary")).to_contain_text("0 of 3 nodes are sound, and 2 are needed")
        expect(page.locator("#summary")).to_contain_text("node1 is waiting")
        expect(page.locator("#nodes")).to_contain_text("node2 unreachable")
        expect(page.locator("#verdict")).to_have_text("Not serving")
        expect(page.locator("#trouble")).to_contain_text("The cluster is not serving")
        expect_answer(page, "consensus", "neutral", "Unknown")
        cluster.kill("node1")
        expect(page.locator("#trouble")).to_contain_text("This node does not answer")
        expect(page.locator("#verdict")).to_have_text("Unknown")

        for node in ("node1", "node2", "node3"):
            cluster.restart(node)
        expect(page.locator("#verdict")).to_have_text("Healthy")
        expect(page.locator("#trouble")).to_be_hidden()


def test_the_time_since_an_upload_includes_an_outage(page: Page, tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        exchange = cluster.exchange("--generation", "1s")
        with logitx.Site(cluster.enrol(exchange, tmp_path / "clinic.json")) as site:
            submit(site, 1, [0])
            drain(site)
        uploaded = time.monotonic()
        with paused(cluster, "node1"):
            time.sleep(12)  # longer than a site may be silent
        cluster.healthy_leader()

        def is_dated() -> bool:
            passed = time.monotonic() - uploaded
            sites = json.loads(cluster.run("site", "list", "--exchange", exchange, "--json"))["sites"]
            return bool(sites[0]["idle_s"] > passed - 6)

        wait_for("the outage to count", is_dated, timeout_s=30)
        open_exchange(page, cluster, exchange)
        expect(page.locator("#region-table tbody tr")).to_contain_text(["Dark0 of 1"])
        expect(page.locator("#site-table tbody tr")).not_to_contain_text("just now")


def test_the_operators_commands_bring_no_dark_region_to_life(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    members = make_members(0, 3)
    with closing(Network(cluster, tmp_path, members, ["mass"], "--generation", "1s", shards=8)) as network:
        network.train(members[:2])
        open_exchange(page, cluster, network.name)
        region = page.locator("#region-table tbody tr")
        expect(region).to_contain_text(["Dark0 of 21 not started"])
        of_exchange = "--exchange", network.name
        with in_touch(network, members[2:]):
            cluster.run("site", "rotate", "clinic-0", *of_exchange, "--out", tmp_path / "rotated.json")
            cluster.run("site", "add", "new", *of_exchange, "--region", "north", "--out", tmp_path / "new.json")
            expect(region).to_contain_text(["2 not started"])
            assert "Dark0 of 2" in (region.text_content() or "")
            rows = page.locator("#site-table tbody tr")
            assert "Region is dark" in rows.filter(has_text="clinic-0").inner_text()
            assert "just now" not in rows.filter(has_text="new").inner_text()


def test_a_stale_clinic_in_a_dark_region_is_called_stale(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    members = make_members(0, 2, ["north", "south"])
    flags = "--generation", "1s", "--staleness-bound", "1", "--participation", "0"
    with closing(Network(cluster, tmp_path, members, ["mass"], *flags, shards=8)) as network:
        network.train(members[:1])
        open_exchange(page, cluster, network.name)
        expect(page.locator("#site-table tbody tr", has_text="clinic-0")).to_contain_text("Region is darkstale")


def test_a_mute_shows_in_the_row_and_in_the_warnings(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    members = make_members(8, 0)
    with closing(Network(cluster, tmp_path, members, ["mass", "edema"], shards=8)) as network:
        network.train(members)
        for name in ("mass", "edema"):
            cluster.run("site", "mute", "hospital-0", "--exchange", network.name, "--class", name)
        open_exchange(page, cluster, network.name)
        warnings = page.locator("#exchange-warnings")
        expect(warnings).to_contain_text("muted in every class, and so have no vote: hospital-0")
        expect(warnings).not_to_contain_text("every hospital is uploading")
        cells = page.locator("#site-table tbody tr", has_text="hospital-0").locator("td")
        expect(cells.nth(1)).to_contain_text("muted in 2 classes")
        expect(cells.nth(8)).to_have_text("0%")
        expect(cells.nth(10)).to_have_text("0")
        assert "muted in 2 classes" in cluster.run("site", "list", "--exchange", network.name)

        cluster.run("exchange", "set", network.name, "--add-class", "fracture")
        page.select_option("#class", label="fracture")
        expect(page.locator("#class-note")).to_contain_text("An appended class needs validation labels")


def test_a_wrong_file_is_named_and_overrides_no_token(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    (tmp_path / "node1.json").write_text('{"name": "node1"}')
    page.goto(cluster.credentials["addresses"][0])
    page.set_input_files("#file", tmp_path / "node1.json")
    page.get_by_role("button", name="Log in").click()
    expect(page.locator("#login-error")).to_contain_text("node1.json is not a credentials file")
    page.set_input_files("#file", tmp_path / "node1.json")
    page.fill("#token", cluster.credentials["token"])
    page.get_by_role("button", name="Log in").click()
    expect(page.locator("main")).to_be_visible()


def test_another_exchanges_receipt_is_said_to_be_so(page: Page, cluster: Cluster, exchange: str, file: Path) -> None:
    with logitx.Site(file) as site:
        submit(site, 1, [5])
        drain(site)
    open_exchange(page, cluster, cluster.exchange())
    look_up(page, f"{exchange}:5:1:clinic", f"This receipt is of the exchange {exchange},")


def test_a_keyboard_and_a_phone_reach_everything(page: Page, cluster: Cluster, tmp_path: Path) -> None:
    members = make_members(0, 60, ["The northern highlands and all of their islands"])
    with closing(Network(cluster, tmp_path, members, ["mass"], shards=8)) as network:
        network.train(members[:1])
        page.set_viewport_size({"width": 360, "height": 740})
        open_exchange(page, cluster, network.name)
        page.get_by_role("button", name="Show more").press("Enter")
        expect(page.locator("#site-table tbody tr")).to_have_count(60)
        expect(page.locator(":focus")).to_be_in_viewport()
        for heading in ("Last heard", "Last upload"):
            expect(page.locator("#site-table th", has_text=heading)).to_be_in_viewport(ratio=1)
        page.fill("#shard-number", "3")
        page.keyboard.press("Enter")
        expect(page.locator("#found")).to_contain_text("of shard 3")
        page.locator("#listed tbody button").first.press("Enter")
        expect(page.locator("#found")).to_contain_text("sent shard 3")
        expect(page.locator("#lookup :focus")).to_have_count(1)
        hint = page.evaluate("getComputedStyle(document.querySelector('#regions-note'), '::before').content")
        assert "Swipe" in hint


def test_in_an_outage_old_rows_and_charts_do_not_pass_for_new(page: Page, tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 3)) as cluster:
        exchange = cluster.exchange()
        cluster.enrol(exchange, tmp_path / "clinic.json")
        open_exchange(page, cluster, exchange)
        expect(page.locator("#site-table tbody tr")).to_have_count(1)
        with paused(cluster, "node2"), paused(cluster, "node3"):
            expect(page.locator("#trouble")).to_contain_text("not serving")
            expect(page.locator("#traffic .columns")).to_have_css("filter", "grayscale(1)")
            charted = page.input_value("#span")
            page.select_option("#span", label="Last hour")
            expect(page.locator("#span")).to_have_value(charted)
            page.fill("#filter", "hospital")
            expect(page.locator("#site-count")).to_contain_text("cannot be listed")
            expect(page.locator("#site-table tbody tr")).to_have_count(0)
        expect(page.locator("#site-count")).to_contain_text("No site matches")


def test_the_sites_of_a_closed_cluster_wait_and_are_not_dark(page: Page, tmp_path: Path) -> None:
    members = make_members(1, 2)
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        with closing(Network(cluster, tmp_path, members, ["mass"], "--generation", "1s", shards=8)) as network:
            network.train(members)
        cluster.run("backup", tmp_path / "backup")
        cluster.restore(tmp_path / "backup", closed=True)
        log_in(page, cluster)
        expect_answer(page, "regions", "neutral", "Waiting", "until you open the cluster")
        expect(page.locator("#site-table tbody tr")).to_contain_text(["Waiting"] * 3)


def test_a_cluster_whose_status_asks_for_a_person_is_not_called_healthy(page: Page, tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 1)) as cluster:
        log_in(page, cluster)
        expect(page.locator("#verdict")).to_have_text("Healthy")
        page.route("**/v1/status", lambda r: r.fulfill(json={**r.fetch().json(), "attention": ["Start the job."]}))
        expect(page.locator("#verdict")).to_have_text("Serving, needs attention")
        page.unroute_all(behavior="ignoreErrors")


def test_a_viewer_sees_nothing_that_a_revoked_auditor_looked_up(
    page: Page, cluster: Cluster, exchange: str, file: Path, tmp_path: Path
) -> None:
    for role in ("auditor", "viewer"):
        cluster.run("user", "add", f"next-{role}", "--role", role, "--out", tmp_path / role)
    with logitx.Site(file) as site:
        submit(site, 1, [0])
        drain(site)
    page.goto(f"{cluster.credentials['addresses'][0]}/dashboard/?exchange={exchange}")
    page.set_input_files("#file", tmp_path / "auditor")
    page.get_by_role("button", name="Log in").click()
    look_up(page, "0", "lists 1 receipt")
    cluster.run("user", "revoke", "next-auditor")
    expect(page.locator("#login-error")).to_contain_text("revoked")
    page.route("**/overview?*", lambda route: None)
    page.set_input_files("#file", tmp_path / "viewer")
    page.get_by_role("button", name="Log in").click()
    expect(page.locator("main")).to_be_visible()
    assert page.locator("#listed tbody tr").count() == 0
    assert page.locator("#lookup").is_hidden()


@known_bug("PAGE-208: a check with a site's file counts as a call from the site", symptom="heard from")
def test_the_operators_check_of_a_file_brings_no_site_in_touch(
    page: Page, cluster: Cluster, exchange: str, file: Path
) -> None:
    cluster.run("doctor", "--credentials", file)
    log_in(page, cluster)
    heard = page.evaluate("x => import('./page.js').then((page) => page.get(`activity?exchange=${x}`))", exchange)
    assert not heard["sites"], "it was heard from"
