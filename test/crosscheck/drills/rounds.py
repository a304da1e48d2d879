"""An operator's ordinary day under load: rolling restarts, exports beside faults, the audit log, and wrong requests."""

import json
import random
import signal
import struct
import threading
import time
from collections import Counter

import logitx
import numpy as np

from recoveries import JSON, zone
from rig import RESUME_S
from torrent import CLASSES, ITEMS, SHARDS, T, Torrent, frame


def rounds(rig):
    torrent = Torrent(rig, senders=3)
    torrent.expect_receipts("at first")
    rolling_restart(rig, torrent)
    beside_faults(rig)
    wrong_requests(rig, torrent)
    torrent.expect_receipts("after the wrong requests")
    torrent.finish()
    stepped(rig)


def rolling_restart(rig, torrent):
    began, leader = time.time(), rig.leader()
    for node in sorted(rig.nodes, key=lambda node: node == leader):
        rig.stop([node], signal.SIGTERM)
        rig.start([node])
        rig.await_health()
    gap = torrent.longest_gap(began)
    rig.expect(gap < RESUME_S, "OP2 a rolling restart has no outage", f"{gap:.2f} s")


def beside_faults(rig):
    """The leader's zone is killed again and again, while the operator acts, exports and verifies."""
    done = threading.Event()

    def strike():
        while not done.wait(0.7):
            nodes = zone(rig, rig.leader())
            rig.stop(nodes)
            rig.start(nodes)
            rig.await_health()
            rig.counts["faults"] += 1

    striking = threading.Thread(target=strike, daemon=True)
    striking.start()
    statuses, acts = [], 25
    for k in range(acts):
        rig.enrol(f"act{k:02}", "t")
        rig.command("site", "revoke", f"act{k:02}", "--exchange", "t")
        export = rig.folder / f"export{k}"
        for words in (["export", "--exchange", "t", "--uploads", export], ["verify", export], ["verify"]):
            result = rig.command(*words, check=False)
            statuses += [(words[0], result.stderr.strip()[-120:])] * bool(result.returncode)
        time.sleep(0.4)
    done.set()
    striking.join()
    rig.expect(not statuses, "OP12 exports are whole and pass verify, beside faults", statuses[:3] or 3 * acts)
    logs = [rig.get(node, "/v1/audit-log")[1]["acts"] for node in rig.nodes]
    lines = [[act for act in map(json.dumps, logs[0]) if f"act{k:02}" in act] for k in range(acts)]
    wrong = [found for found in lines if len(found) != 2 or "revoked" not in found[1]]
    same = logs.count(logs[0]) == len(logs)
    rig.expect(same and not wrong, "O6 the audit log has each act once, in order, at every node", wrong[:2] or 2 * acts)


def stepped(rig):
    """Only the route for many shards has steps, and it answers in a packed form, which the Python client reads."""
    fine = np.array(rig.ask(f"{T}/shards/0?labels=compact")["labels"]).T
    wrong = []
    for step in (0.125, 0.25, 0.5, 1):
        file = rig.folder / f"reader{step}.json"
        rig.command("reader", "add", f"reader{int(8 * step)}", "--exchange", "t", "--out", file)
        with logitx.Reader(file, step=step) as reader:
            labels = reader.labels(shards=[0])
        if abs(labels - 1 / (1 + np.exp(-np.round(fine / (8 * step)) * step))).max() > 1e-5:
            wrong.append(step)
    rig.expect(not wrong, "A19 stepped labels are the compact ones, rounded", wrong or fine.size)


ODD = ["", "0", "-1", "1.5", "4294967296", "9007199254740992", "1e999", "%00", "..%2f", "a" * 5000, "t:0:0:t0", "0,0,"]
ROUTES = """GET shards/{}|GET shards/0/versions/{}|GET shards/0?labels={}|GET shards/0?step={}&labels=compact
GET shards/0?list=true&since={}|GET labels?shards={}|GET calibrations?ids={}|GET receipts/{}|GET receipts/{}/content
GET revisions/{}/receipts|GET export?uploads={}|GET lost?after={}|PUT revisions/{}/validation?set={}|POST uploads
POST lookups|POST models|POST assignments"""


def odd_body(draws):
    values = [None, -1, 1.5, 2**53, 2**64, "", "x" * 999, [], [[]], [None], [-1], [2**40] * 300, {}]
    keys = ["shards", "held", "models", "above", "id", "revision", "generation", "uploads", "shard", "digest"]

    def tree(depth):
        return {k: [tree(0)] if depth and draws.random() < 0.4 else draws.choice(values) for k in draws.sample(keys, 3)}

    body = bytearray(frame(draws.randrange(SHARDS + 2), 1))
    body[draws.randrange(len(body))] ^= 1 << draws.randrange(8)
    return draws.choice([json.dumps(tree(1)), body, struct.pack("<BBH", 1, 1, CLASSES) + draws.randbytes(ITEMS)])


def wrong_requests(rig, torrent):
    draws, answers, wrong = random.Random(1), Counter(), []
    for _ in range(1500):
        method, route = draws.choice(ROUTES.replace("\n", "|").split("|")).split()
        path = f"{T}/" + route.format(draws.choice(ODD), draws.choice(ODD))
        body = None if method == "GET" else odd_body(draws)
        headers = JSON if isinstance(body, str) else {"Content-Type": "application/vnd.logitx.uploads"}
        token = draws.choice([None, torrent.tokens["t0"], torrent.tokens["t0"]])
        try:
            status, answer = rig.request(draws.choice(rig.nodes), method, path, body, token, headers)
        except json.JSONDecodeError:  # several lines, for several frames
            status, answer = 200, None
        answers[status] += 1
        if status != 200 and not (400 <= status < 500 and isinstance(answer, dict) and answer.get("reason")):
            wrong.append((status, method, path[:80]))
    gappy = [answer for answer in wrong if "//" in answer[2]]
    wrong = [answer for answer in wrong if answer not in gappy]
    rig.expect(not wrong, "O1 a wrong request is refused with a reason, and never a 5xx", wrong[:5] or dict(answers))
    rig.expect(not gappy, "O1 so is a path with an empty part", gappy[:2] or "")
