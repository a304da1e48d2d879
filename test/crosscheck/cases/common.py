"""What the cases share. $CHECKOUT names the checkout under test, which by default is this one."""

import json
import os
import subprocess
import sys
import time
from pathlib import Path

CHECKOUT = Path(os.environ.get("CHECKOUT", Path(__file__).parents[3]))
sys.path.insert(0, str(CHECKOUT / "test/crosscheck/drills"))
from rig import Rig, await_true  # noqa: E402, F401 - the cases take these from here
from torrent import CLASSES, ITEMS, SHARDS, T, enrol_many, frame  # noqa: E402

BIN = CHECKOUT / "bin/logitx"


def sh(*a, **k):
    return subprocess.run(list(map(str, a)), check=True, capture_output=True, text=True, **k)


def setup(rig):
    rig.exchange("t", CLASSES, SHARDS, ITEMS)
    enrol_many(rig, "t", ["s"]).check_returncode()
    rig.token = json.loads((rig.folder / "t/s.json").read_text())["token"]


def upload(rig, node, revision, limit_s=10):
    """Gives the receipt of a new upload to shard 0, or None."""
    body, end = frame(0, revision), time.time() + limit_s
    while time.time() < end:
        status, answer = rig.request(
            node, "POST", f"{T}/uploads", body, rig.token, {"Content-Type": "application/vnd.logitx.uploads"}
        )
        if status == 200 and "receipt" in answer:
            return answer["receipt"]
        time.sleep(0.1)
    return None


def newest(rig, node):
    status, body = rig.get(node, f"{T}/shards/0?labels=none")
    return body["number"] if status == 200 else None


def forget_marker(rig, node):
    for f in Path(rig.unused_configs[node]["witness_dir"]).iterdir():
        f.unlink()


def cut(rig, pairs):
    """Drops what the two nodes of each pair send to each other's port for peers. Needs rig.groups."""
    rules = "".join(
        f"meta skgid {rig.groups[a]} tcp dport {rig.peer_ports[b]} drop\n"
        for x, y in pairs
        for a, b in ((x, y), (y, x))
    )
    sh(
        "nft",
        "-f",
        "-",
        input="flush ruleset\ntable inet t {\nchain o {\ntype filter hook output priority 0;\n" + rules + "}\n}\n",
    )


def logged(rig, node, *words):
    return [line.strip()[:260] for line in (rig.folder / f"node{node + 1}.log").open() if any(w in line for w in words)]
