"""The dashboard, damaged files, unknown formats, crowded and slow nodes, and disks that others fill."""

import json
import os
import shutil
import signal
import subprocess
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

import numpy as np
from playwright.sync_api import sync_playwright

from rig import NODES, Bystander, await_true

X = "/v1/exchanges/x"


def dashboard(rig):
    rig.exchange("x", 3, 4, 100)
    for k in range(2):
        rig.upload(rig.site(f"h{k}", "x", "hospital"), {shard: np.zeros((100, 3)) for shard in range(4)})
    with sync_playwright() as playwright:
        browser = playwright.chromium.launch(executable_path=shutil.which("chromium"), args=["--no-sandbox"])
        context = browser.new_context(ignore_https_errors=True)
        page, address = context.new_page(), f"https://127.0.0.1:{rig.ports[0]}/"

        def shows(words):
            return lambda: words in page.inner_text("body")

        page.goto(address)
        page.set_input_files("input[type=file]", rig.folder / "admin.json")
        page.get_by_role("button", name="Log in").click()
        rig.expect_within(15, "H1 with two voices, the first row that applies is shown", shows("It is not protected"))
        kept = page.evaluate("JSON.stringify(localStorage)")
        rig.expect(
            not context.cookies() and rig.admin["token"] not in kept, "H3 no cookie or lasting store has the token"
        )
        second = context.new_page()
        second.goto(address)
        time.sleep(3)
        rig.expect("It is not protected" not in second.inner_text("body"), "H3 another tab is not logged in")
        second.close()
        rig.stop([1, 2])
        rig.expect_within(20, "H2 with no majority the answers are unknown", shows("Unknown"))
        rig.expect(shows("node3")() and shows("Traffic")(), "H2 the cluster and the traffic are still shown")
        browser.close()


def fill(rig, exchange="x"):
    random = np.random.default_rng(7)
    for k in range(12):
        rig.upload(rig.site(f"h{k}", exchange, "hospital"), {s: random.normal(size=(500, 14)) * 3 for s in range(16)})


def upkeep(rig):
    rig.exchange("x", 14, 16, 500)
    fill(rig)
    labels = [rig.ask(f"{X}/shards/{shard}")["labels"] for shard in range(16)]
    bystander = Bystander(rig)

    def files():
        return {
            p: p.read_bytes()
            for p in rig.data(2).rglob("*")
            if p.is_file() and p.suffix[:4] in (".log", ".seg", ".sst")
        }

    for pattern, suffix in (("ledger/*.log6", ".log9"), ("payloads/*.seg2", ".seg9")):
        rig.stop([2], signal.SIGTERM)
        known = max(rig.data(2).glob(pattern))
        unknown, before = known.rename(known.with_suffix(suffix)), files()
        ended = subprocess.run(
            [rig.binary, "serve", "--config", rig.config(2)], capture_output=True, text=True, timeout=45
        )
        after = files()
        kept = all(after.get(path, b"").startswith(content.rstrip(b"\0")) for path, content in before.items())
        rig.expect(
            ended.returncode and kept, f"G5 a node stops at {suffix}, and deletes nothing", ended.stderr.strip()[-150:]
        )
        unknown.rename(known)
        rig.start([2])
        rig.await_health()

    rig.stop([2], signal.SIGTERM)
    segment = max(rig.data(2).glob("payloads/*.seg2"), key=lambda path: len(path.read_bytes().rstrip(b"\0")))
    corrupt = bytearray(segment.read_bytes())
    for at in range(5000, len(corrupt.rstrip(b"\0")), 20_000):
        corrupt[at] ^= 4
    segment.write_bytes(corrupt)
    rig.start([2])
    await_true(lambda: rig.get(2, "/readyz")[0] == 200, 30)
    rig.expect(
        [rig.get(2, f"{X}/shards/{s}")[1].get("labels") for s in range(16)] == labels, "M1 damaged bytes are not served"
    )
    aside = rig.data(2) / "damaged"
    rig.expect_within(
        60,
        "M2 the damaged file is set aside",
        lambda: any(p.is_file() and p.read_bytes()[:50_000] == corrupt[:50_000] for p in aside.rglob("*")),
    )
    rig.await_health()

    done = threading.Event()

    def starve():
        while not done.is_set():
            rig.processes[1].send_signal(signal.SIGSTOP)
            time.sleep(0.3)
            rig.processes[1].send_signal(signal.SIGCONT)
            time.sleep(0.02)

    def marked():
        connection = rig.connect(1)
        connection.request("GET", f"{X}/shards/0", headers={"Authorization": "Bearer " + rig.admin["token"]})
        response = connection.getresponse()
        return response.getheader("Logitx-Slow") == "true" and json.load(response).get("labels") == labels[0]

    starving = threading.Thread(target=starve, daemon=True)
    starving.start()
    rig.expect_within(20, "A28 a slow node marks its answers, which are right", marked)
    done.set()
    starving.join()
    rig.expect_within(35, "A28 it stops once it keeps up", lambda: not marked())
    bystander.finish(majority_stood=True)

    def read(_):
        status, body = rig.get(0, f"{X}/labels?shards=" + ",".join(map(str, range(16))))
        return body.get("reason", status) if isinstance(body, dict) else status

    with ThreadPoolExecutor(200) as pool:
        answers = Counter(pool.map(read, range(600)))
    rig.expect(set(answers) <= {200, "overloaded"}, "A25 a flood of reads is answered or refused", dict(answers))


def squatter(rig):
    """Something else fills every disk for many generations, while a site keeps trying."""
    rig.exchange("x", 3, 4, 100, "--generation", "1s", "--staleness-bound", "3")
    site = rig.site("a", "x")
    rig.upload(site, {shard: np.full((100, 3), shard / 2) for shard in range(4)})
    for node in NODES:
        with (rig.data(node).parent / "filler").open("wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(filler.name).free - (20 << 20))
    time.sleep(3)

    def state():
        return rig.ask(f"{X}/generation")["generation"], [rig.ask(f"{X}/shards/{s}")["labels"] for s in range(4)]

    before = state()
    answers = [
        a for _ in range(15) for a in rig.upload(site, {0: np.ones((100, 3))}, timeout_s=1) if not hasattr(a, "reason")
    ]
    rig.expect(
        not answers and state() == before,
        "OP7 nothing ages, and the labels stay",
        (before[0], state()[0], len(answers)),
    )
    for node in NODES:
        (rig.data(node).parent / "filler").unlink()
    rig.expect_within(
        60, "OP7 receipts resume once there is room", lambda: any(hasattr(a, "id") for a in site.flush(timeout_s=1))
    )
