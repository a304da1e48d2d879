"""Takes pictures of the dashboard as a network of 634 sites goes from good times to bad. It runs for some minutes.

    cd python && ../.venv/bin/python -m lab.screenshots DIRECTORY

docs/dashboard.png is the picture that it saves as trouble-top.png.
"""

import contextlib
import json
import os
import shutil
import sys
import tempfile
import threading
from collections.abc import Callable
from pathlib import Path

import numpy as np
from playwright.sync_api import Page, expect, sync_playwright

from lab.cluster import Cluster, wait_for
from lab.simulated import Member, Network

CLASSES = (
    "atelectasis cardiomegaly effusion infiltration mass nodule pneumonia pneumothorax "
    "consolidation edema emphysema fibrosis thickening hernia"
)
REGIONS = "Coast,Delta,East Plateau,Far North,Highlands,Islands,Lakes,Lowveld,Midlands,Rift,South Valley,West Ridge"
SHARDS = 600
GOOD_GENERATIONS = 14
DESKTOP_WIDTH, PHONE_WIDTH = 1280, 390


def make_members() -> list[Member]:
    random = np.random.default_rng(1)
    regions = REGIONS.split(",")
    members = []
    for n in range(14):
        shards = [shard for shard in range(SHARDS) if (shard + n) % 14 < 10]
        members.append(Member(f"hospital-{n + 1}", "hospital", regions[n % 12], shards, random.uniform(2.6, 3.2)))
    for n in range(620):
        shards = [(n * 10 + i) % SHARDS for i in range(10)]
        members.append(Member(f"clinic-{n + 1}", "clinic", regions[random.integers(12)], shards, random.uniform(3, 4)))
    return members


def keep_training(network: Network, student: Member, online: Callable[[Member], bool], stop: threading.Event) -> None:
    """The hospitals and a changing fifth of the clinics train in each round, and all models improve."""
    turn = 0
    while not stop.wait(0.2):
        turn += 1
        due = {m.name for m in network.members[turn % 5 :: 5]}
        members = [m for m in network.members if online(m)]
        for member in members:
            member.noise = max(1.3, 0.98 * member.noise)
        with contextlib.suppress(ConnectionError):
            network.call(members)
            network.train(m for m in members if m.kind == "hospital" or m.revision == 0 or m.name in due)
            for member in members[:30:3]:
                network.report(member, member.noise * (1 if member.kind == "hospital" else 0.6))
            network.report(student, members[0].noise / 2)


def photograph(page: Page, out: Path, name: str) -> None:
    for size, width, scheme in (("phone", PHONE_WIDTH, "dark"), ("desktop", DESKTOP_WIDTH, "light")):
        page.set_viewport_size({"width": width, "height": 900})
        page.emulate_media(color_scheme="dark" if scheme == "dark" else "light")
        page.wait_for_timeout(2500)  # the maps are redrawn at the next refresh
        page.screenshot(path=out / f"{name}-{size}.png", full_page=True)
    height = page.evaluate("document.getElementById('sites').offsetTop")
    if height:
        top = {"x": 0, "y": 0, "width": DESKTOP_WIDTH, "height": height}
        page.screenshot(path=out / f"{name}-top.png", full_page=True, clip=top)  # type: ignore[arg-type]


def main(out: Path) -> None:
    out.mkdir(exist_ok=True)
    expect.set_options(timeout=120_000)
    with contextlib.ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        cluster = stack.enter_context(contextlib.closing(Cluster(directory / "cluster", 3)))
        members = make_members()
        network = Network(
            cluster, directory, members, CLASSES.split(), "--generation", "5s", shards=SHARDS, name="xray", timeout_s=0
        )
        program = shutil.which(os.environ.get("CHROMIUM", "chromium"))
        browser = stack.enter_context(sync_playwright()).chromium.launch(executable_path=program)
        page = browser.new_context(ignore_https_errors=True).new_page()
        page.on("pageerror", lambda error: print(error.stack, file=sys.stderr))
        page.goto(cluster.credentials["addresses"][0])
        page.set_input_files("#file", cluster.admin)
        page.get_by_role("button", name="Log in").click()
        photograph(page, out, "empty")

        dark: set[str] = set()
        stop = threading.Event()
        reader = json.loads(cluster.enrol(network.name, directory / "student.json", "reader").read_text())
        student = Member("student", "reader", "", [], token=reader["token"])
        sites = threading.Thread(target=keep_training, args=(network, student, lambda m: m.region not in dark, stop))
        sites.start()
        stack.callback(sites.join)
        stack.callback(stop.set)
        wait_for("the trend", lambda: network.generation(members[0]) > GOOD_GENERATIONS, timeout_s=600)
        photograph(page, out, "good")

        members[3].lies = True
        for member in members[100:112]:
            member.noise = 1000
        cluster.run("site", "mute", "clinic-40", "--exchange", network.name, "--class", "hernia")
        dark.update(("Islands", "Lowveld"))
        cluster.kill("node3")
        expect(page.locator("#regions-answer")).to_contain_text("2 of 12")
        expect(page.locator("#attention-answer")).to_contain_text("look wrong")
        photograph(page, out, "trouble")

        cluster.kill("node2")
        expect(page.locator("#consensus-answer")).to_contain_text("Unknown")
        photograph(page, out, "no-majority")


if __name__ == "__main__":
    main(Path(sys.argv[1]))
