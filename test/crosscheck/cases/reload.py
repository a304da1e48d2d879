"""Does a state that was loaded from rows behave like one that never was?  reload.py DIR SEED SECONDS [--zones]
Every kind of request is sent at random, with few distinct contents. The logs have been trimmed, so each node that is
wiped loads a snapshot. Then all nodes must give the same answers, no number may have two meanings,
and no replica may differ."""

import base64
import hashlib
import json
import random
import shutil
import struct
import sys
import time
import zlib
from collections import Counter

from common import BIN, Rig, logged

R = random.Random(int(sys.argv[2]))
J = {"Content-Type": "application/json"}
U = {"Content-Type": "application/vnd.logitx.uploads"}


def sha(b):
    return hashlib.sha256(b).hexdigest()


def mkframe(shard, rev, gen, body):
    h = struct.pack("<BBHIQII", 1, 0, 2, shard, rev, gen, len(body))
    return h + struct.pack("<I", zlib.crc32(h)) + body + struct.pack("<I", zlib.crc32(body))


with Rig(BIN, sys.argv[1], zones="--zones" in sys.argv) as rig:
    nodes = list(rig.nodes)
    seen = Counter()
    bad = []

    def call(method, path, body=None, token=None, headers=J):
        for _ in range(300):
            status, answer = rig.request(
                R.choice(nodes), method, path, json.dumps(body) if isinstance(body, dict) else body, token, headers
            )
            if status not in (0, 503) and not (
                isinstance(answer, dict) and answer.get("refusal", {}).get("status") == 503
            ):
                return status, answer
            time.sleep(0.05)
        raise SystemExit("BROKEN: no answer in 15 s: " + rig.summary())

    def b64(b):
        return base64.b64encode(bytes(b)).decode()

    call("POST", "/v1/exchanges", {"name": "pump", "classes": ["a"], "shards": 1, "items_per_shard": 1})
    big = b64([0, 1] * (1 << 19))
    for k in range(76):
        call("PUT", "/v1/exchanges/pump/validation", {"name": f"s{k}", "labels": big})
    call("PUT", "/v1/exchanges/pump/validation", {"name": "small", "labels": b64([0, 1])})
    X, labels, vset = "/v1/exchanges/x", [R.randrange(2) for _ in range(160)], "initial"
    assert (
        call(
            "POST",
            "/v1/exchanges",
            {
                "name": "x",
                "classes": ["a", "b"],
                "shards": 4,
                "items_per_shard": 6,
                "generation_period": "1s",
                "staleness_bound": 3,
                "half_life": 2,
                "horizon": "12s",
                "window": "3s",
                "validation_labels": b64(labels),
            },
        )[0]
        < 300
    )
    tokens, revs, receipts, meaning, newest_seen = {}, Counter(), {}, {}, Counter()

    def enrol():
        name = f"s{len(tokens)}"
        tokens[name] = sha(R.randbytes(9))
        call(
            "POST",
            X + "/sites",
            {
                "enrol": [
                    {
                        "name": name,
                        "token_hash": sha(tokens[name].encode()),
                        "kind": R.choice(["hospital", "clinic", "clinic"]),
                        "region": R.choice("abcde"),
                    }
                ]
            },
        )

    for _ in range(8):
        enrol()

    def means(key, value):
        if meaning.setdefault(key, value) != value:
            bad.append(f"{key} had two meanings: {meaning[key]} and {value}")

    def step():
        global labels, vset
        s = R.choice(list(tokens))
        t = tokens[s]
        p = R.random()
        now = call("GET", X + "/generation")[1]["generation"]
        gen = max(1, now - R.choice([0, 0, 0, 1, 3, 4]))
        if p < 0.45:
            revs[s] += R.random() < 0.5
            rev, shard = max(revs[s], 1), R.randrange(4)
            f = mkframe(
                shard,
                rev,
                gen,
                bytes([R.choice([0, 5, 11]), 11]) + bytes([R.randrange(3) * 9] * 6 + [R.choice([1, 200])] * 6),
            )
            if receipts and R.random() < 0.25:
                (s, shard, rev), (f, had) = R.choice(list(receipts.items())[-80:])
                a = call("POST", X + "/uploads", f, tokens[s], U)[1]
                why = a.get("refusal", a).get("reason")
                if a.get("receipt") != had and why not in ("too_old", "bad_token"):
                    bad.append(f"a retry of {had} got {a}")
                return "retry " + str(why)
            a = call("POST", X + "/uploads", f, t, U)[1]
            if "receipt" in a:
                receipts[s, shard, rev] = f, a["receipt"]
                means(a["receipt"]["id"], (rev, a["receipt"]["digest"]))
            return "upload " + str(a.get("refusal", a).get("reason"))
        if p < 0.60:
            revs[s] += 1
            skill = R.choice([0, 8, 14, 20])
            f = mkframe(
                0,
                revs[s],
                gen,
                bytes([R.choice([0, 11, 11]), 11])
                + bytes((skill * label + R.randrange(-12, 12) - 8) % 256 for label in labels),
            )
            return "score", call("PUT", f"{X}/revisions/{revs[s]}/validation?set={vset}", f, t, U)[0]
        if p < 0.66:
            status, a = call(
                "POST",
                X + "/models",
                {
                    "above": 0,
                    "models": [
                        {
                            "id": R.randrange(1, 40),
                            "revision": revs[s] + 1,
                            "generation": gen,
                            "fixed": R.random() < 0.3,
                        }
                    ],
                },
                t,
            )
            if status == 200:
                revs[s] = max(revs[s], a["models"][0]["revision"])
            return "models", status
        if p < 0.72:
            return "assign", call(
                "POST",
                X + "/assignments",
                R.choice([{}, {"shards": R.randint(1, 4)}, {"held": R.sample(range(4), R.randrange(4))}]),
                t,
            )[0]
        if p < 0.82:
            change = R.choice(
                [
                    {"withdraw": True},
                    {"withdraw": True, "erase": True},
                    {"revoke": True},
                    {"positives_cap": R.choice([1, 8, 64, 512])},
                    {"quota_bytes": R.choice([0, 0, 3000])},
                    "rotate",
                    "rotate",
                    "rotate",
                ]
                + [{"withdraw": False}] * 6
            )
            if change == "rotate":
                tokens[s] = sha(R.randbytes(9))
                change = {"token_hash": sha(tokens[s].encode())}
            return "amend", call("PATCH", f"{X}/sites/{s}", change)[0]
        if p < 0.83:
            return "forbid", call("PATCH", X, {"forbid_fixed_models": R.random() < 0.3})[0]
        if p < 0.835:
            labels, vset = [R.randrange(2) for _ in range(160)], f"v{R.getrandbits(40)}"
            return "set", call("PUT", X + "/validation", {"name": vset, "labels": b64(labels)})[0]
        if p < 0.84 and len(tokens) < 16:
            return enrol()
        shard = R.randrange(4)
        status, v = call("GET", f"{X}/shards/{shard}?list=true")
        if status == 200:
            if v["number"] < newest_seen[shard]:
                bad.append(f"shard {shard} fell")
            newest_seen[shard] = v["number"]
            means((shard, v["number"], "list"), (v["generation"], v["receipts"]))
            means((shard, v["number"], "labels"), v.get("labels"))
            n = max(1, v["number"] - R.randrange(12))
            status, v = call("GET", f"{X}/shards/{shard}/versions/{n}?labels=exact")
            if status == 200:
                means((shard, n, "list"), (v["generation"], v["receipts"]))
                means((shard, n, "labels"), v.get("labels"))
        return "read", status

    def compare(node):
        other = R.choice([n for n in nodes if n != node])
        s = R.sample(list(tokens), 2)
        for path, token in (
            [(X, None), (X + "/sites", None), (X + "/lost", None), (X + "/shards", None), (X + "/quality", None)]
            + [(X + "/site", tokens[k]) for k in s]
            + [(f"{X}/shards/{k}?list=true", None) for k in range(4)]
        ):
            for _ in range(4):
                a, b, c = (rig.get(n, path, token) for n in (other, node, other))
                if a != c or a == b or 503 in (a[0], b[0]):
                    break
                time.sleep(0.4)
            else:
                bad.append(f"{path}: node{other + 1} says {a}\n and node{node + 1} says {b}")
            seen["compared"] += 1

    end = time.time() + int(sys.argv[3])
    while time.time() < end and not bad:
        for _ in range(R.randrange(5, 70)):
            seen[step()] += 1
        node, p = R.choice(nodes), R.random()
        if p < 0.07:
            rig.stop(nodes)
            seen["all payloads lost"] += 1
            for n in nodes:
                shutil.rmtree(rig.data(n) / "payloads")
            rig.start(nodes)
        else:
            rig.stop([node])
            seen["wiped" if p < 0.8 else "restarted"] += 1
            if p < 0.8:
                shutil.rmtree(rig.data(node))
            rig.start([node])
        if (r := rig.command("status", "--wait", "--timeout", "20s", check=False)).returncode:
            bad.append(r.stdout)
        else:
            compare(node)
    for n in nodes:
        bad += logged(rig, n, "replicas differ", "panic")[:1]
    print(
        sorted(seen.items(), key=str),
        len(receipts),
        "receipts;",
        sum(len(logged(rig, n, "restored a snapshot")) for n in nodes),
        "snapshots",
    )
    print(*[b[:5000] for b in bad[:3]], "BROKEN" if bad else "HELD", sep="\n")
    sys.exit(bool(bad))
