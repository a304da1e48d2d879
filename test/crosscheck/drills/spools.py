"""The promises of docs/guides/python.md, one at a time, and what a site may be told."""

import base64
import json
import shutil
import signal
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import logitx
import numpy as np

from rig import NODES, await_true

X = "/v1/exchanges/x"
SUBMIT = """
import os, sys, logitx, numpy as np
site = logitx.Site(sys.argv[1])
model = site.new_model(generation=1)
for shard in map(int, sys.argv[3:]):
    site.submit(model, shard, logits=np.full((100, 3), 1.0))
if sys.argv[2] == "die":
    os.kill(os.getpid(), 9)
print(*[getattr(a, "id", None) for a in site.flush(timeout_s=30)])
site.close()
"""


def raises(kind, call):
    try:
        call()
    except kind:
        return True
    return False


def flat(value):
    return np.full((100, 3), float(value))


def outcomes(answers):
    return [getattr(answer, "reason", "receipt") for answer in answers]


def spools(rig):
    rig.exchange("x", 3, 40, 100)
    offline(rig)
    restored(rig)
    shared(rig)
    stale(rig)
    secrets(rig)


def offline(rig):
    file = rig.enrol("a", "x")
    rig.command("reader", "add", "r", "--exchange", "x", "--out", rig.folder / "r.json")
    reader = rig.cleanup.enter_context(logitx.Reader(rig.folder / "r.json"))
    with logitx.Site(file) as site:
        model = site.new_model(generation=site.generation())
        answers = []
        for value in (1, 1, 2):
            site.submit(model, 0, logits=flat(value))
            answers += site.flush()
        same = outcomes(answers) == ["receipt", "receipt", "conflict"] and answers[0].id == answers[1].id
        rig.expect(same, "Y3 the same values are a retry, and others a conflict", outcomes(answers))
        bad = [flat("nan"), flat(1)[1:], flat(1).T]
        refused = [raises(logitx.BadInputError, lambda b=b: site.submit(model, 1, logits=b)) for b in bad]
        refused.append(raises(logitx.BadInputError, lambda: site.submit(model, 1, probabilities=flat(2))))
        rig.expect(all(refused) and site.pending == 0, "Y1 bad input raises, and spools nothing")
    version, told = reader.version(0), rig.ask(f"{X}/shards/0?list=true")
    same = [r.id for r in version.receipts] == [r["id"] for r in told["receipts"]] and version.number == told["number"]
    rig.expect(
        same and np.allclose(version.probabilities, 1 / (1 + np.exp(-1))), "Y9 a version has its labels and list"
    )
    cached = reader.labels([0])
    for node in NODES:
        rig.processes[node].send_signal(signal.SIGSTOP)
    began = time.monotonic()
    same, took = np.array_equal(reader.labels([0]), cached), time.monotonic() - began
    rig.expect(same and took < 11, "Y9 labels come from the cache after 10 s of silence", f"{took:.1f} s")
    rig.stop(list(NODES))
    subprocess.run([sys.executable, "-c", SUBMIT, file, "die", "1", "2"])
    with logitx.Site(file) as site:
        rig.expect(site.pending == 2, "Y1 what was submitted offline outlasts kill -9", site.pending)
        site.submit(site.new_model(generation=1), 2, logits=flat(3))
        rig.start(NODES)
        answers = sorted(outcomes(site.flush(timeout_s=60)))
        rig.expect(answers == ["receipt", "receipt", "superseded"], "Y3 a newer model replaces a queued one", answers)
    other = rig.folder / "other"
    subprocess.run([rig.binary, "init", "--dir", other, "127.0.0.1"], check=True, capture_output=True)
    authority = json.loads((other / "admin.json").read_text())["ca"]
    (other / "r.json").write_text(json.dumps(json.loads((rig.folder / "r.json").read_text()) | {"ca": authority}))
    rig.expect(
        raises(logitx.TrustError, lambda: logitx.Reader(other / "r.json").version(0)),
        "Y10 no other authority is trusted",
    )


def restored(rig):
    file = rig.enrol("b", "x")
    spool, image = Path(f"{file}.spool"), rig.folder / "image"

    def send(value):
        with logitx.Site(file) as site:
            site.submit(site.new_model(generation=1), 5, logits=flat(value))
            site.flush()

    def heard():
        version = rig.ask(f"{X}/shards/5")["number"]
        return version, rig.ask(f"{X}/receipts/x:5:{version}:b/content")[-1] / 8

    send(1)
    shutil.copytree(spool, image)
    send(2)
    send(3)
    shutil.rmtree(spool)
    shutil.copytree(image, spool)
    with logitx.Site(file) as site:
        site.submit(site.last_model(), 5, logits=flat(1))
        site.flush()
    rig.expect(heard() == (3, 3), "Y5 an image's old model replaces nothing newer", heard())
    send(4)
    rig.expect(heard() == (4, 4), "Y5 new work comes last after a restore", heard())
    shutil.rmtree(spool)
    send(5)
    rig.expect(heard() == (5, 5), "Y5 new work comes last after a re-imaging", heard())


def shared(rig):
    file = rig.enrol("c", "x")
    with logitx.Site(file) as site:
        site.generation()

    def program(k):
        shards = map(str, range(10 + 5 * k, 15 + 5 * k))
        return subprocess.run(
            [sys.executable, "-c", SUBMIT, file, "flush", *shards], capture_output=True, text=True
        ).stdout

    with ThreadPoolExecutor(4) as pool:
        told = " ".join(pool.map(program, range(4))).split()
    with logitx.Site(file) as site, ThreadPoolExecutor(5) as pool:
        model = site.new_model(generation=1)
        for answers in pool.map(lambda s: (site.submit(model, s, logits=flat(1)), site.flush())[1], range(30, 40)):
            told += [answer.id for answer in answers]
    right = sorted(told) == [f"x:{shard}:1:c" for shard in range(10, 40)]
    rig.expect(right, "Y7 processes and threads share a spool, and each answer comes once", len(told))


def stale(rig):
    rig.exchange("quick", 3, 2, 100, "--generation", "1s", "--staleness-bound", "1")
    site = rig.site("d", "quick")
    old = site.new_model(generation=site.generation())
    await_true(lambda: rig.upload(site, {0: flat(1)}) and site.generation() > 3, 30)
    site.submit(old, 1, logits=flat(1))
    answers = outcomes(site.flush())
    rig.expect(answers == ["stale"], "Y3 a stale backlog gets stale", answers)


def secrets(rig):
    """A site whose validation predictions are the labels themselves must not be told so, and nobody may read them."""
    random = np.random.default_rng(5)
    truth = (random.random((400, 3)) < 0.3).astype(np.uint8)
    np.save(rig.folder / "labels.npy", truth)
    rig.exchange("v", 3, 2, 100, "--validation-labels", rig.folder / "labels.npy")
    for k in range(6):
        guess = 8.0 * truth - 4 if k == 0 else 1.0 * truth - 1 + random.normal(size=truth.shape)
        rig.upload(rig.site(f"h{k}", "v", "hospital"), {0: random.normal(size=(100, 3))}, validation_logits=guess)
    path = "/v1/exchanges/v"
    rig.expect_within(
        15, "Q3 the operator is warned of too_good", lambda: "too_good" in json.dumps(rig.ask(f"{path}/quality"))
    )
    rig.expect("voices" in json.dumps(rig.ask(f"{X}/quality").get("shortage")), "Q3 too few voices are counted")
    routes = [
        "",
        "/site",
        "/generation",
        "/manifest",
        "/placement",
        "/shards",
        "/shards/0?list=true",
        "/export",
        "/validation",
    ]
    routes += ["/calibrations?ids=1", "/quality", "/coverage", "/sites", "/lost"]
    routes = [path + route for route in routes] + [
        "/v1/exchanges",
        "/v1/audit-log",
        "/v1/status",
        "/v1/activity",
        "/metrics",
    ]
    admin = rig.admin
    bodies = [rig.get(0, route)[1] for route in routes]
    rig.admin = json.loads((rig.folder / "h0.json").read_text())
    for_site = [rig.get(0, route) for route in [*routes, "/v1/backup"]]
    rig.admin = admin
    text = json.dumps([body for status, body in for_site if status == 200 and isinstance(body, dict)])
    leaked = [
        word for word in ("too_good", "no_skill", '"loss', '"bar', '"scales', '"offsets', "auroc") if word in text
    ]
    rig.expect(
        not leaked and for_site[-1][0] == 403,
        "Q4 A10 a site is told nothing that follows from the labels",
        leaked or "",
    )
    everything = b"".join(
        b if isinstance(b, bytes) else json.dumps(b).encode() for b in bodies + [b for _, b in for_site]
    )
    forms = [form for rows in (truth.ravel(), truth.T.ravel()) for form in spellings(rows)]
    rig.expect(not any(form in everything for form in forms), "S9 no route gives the validation labels", len(routes))


def spellings(bits):
    for raw in (bits.tobytes(), np.packbits(bits).tobytes(), np.packbits(bits, bitorder="little").tobytes()):
        yield from (raw[:48], base64.b64encode(raw[:48]), raw[:48].hex().encode())
    yield json.dumps(bits[:48].tolist())[1:-1].encode()
