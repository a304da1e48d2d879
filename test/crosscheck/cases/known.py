"""Provokes some of the README's known issues.  known.py DIR marker|changed|liar"""

import json
import shutil
import sys
import time
from pathlib import Path

import logitx
import numpy as np

from common import BIN, CLASSES, ITEMS, SHARDS, Rig, T, await_true, enrol_many, frame, newest, setup, upload

what = sys.argv[2]
with Rig(BIN, sys.argv[1]) as rig:
    if what == "marker":  # KNOWN-B5
        setup(rig)
        upload(rig, 0, 1)
        time.sleep(1)
        rig.stop([1, 2])
        parts = [rig.data(1), Path(rig.unused_configs[1]["witness_dir"])]
        for k, p in enumerate(parts):
            shutil.copytree(p, rig.folder / f"copy{k}")
        rig.start([1])
        receipt = upload(rig, 0, 2)
        rig.stop([0, 1])
        for k, p in enumerate(parts):
            shutil.rmtree(p)
            shutil.copytree(rig.folder / f"copy{k}", p)
        rig.start([1, 2])
        await_true(lambda: newest(rig, 1), 10)
        rig.expect(
            rig.get(1, f"{T}/receipts/{receipt['id']}")[0] != 404,
            "B2 a receipt survives one node that is restored with its marker (KNOWN-B5)",
        )
    if what == "changed":  # RULE-20
        rig.exchange(
            "t",
            CLASSES,
            SHARDS,
            ITEMS,
            "--generation",
            "1s",
            "--staleness-bound",
            "1",
            "--half-life",
            "1",
            "--window",
            "60s",
        )
        enrol_many(rig, "t", ["s"])
        rig.token = json.loads((rig.folder / "t/s.json").read_text())["token"]
        site = rig.cleanup.enter_context(logitx.Site(rig.folder / "t/s.json"))
        while site.generation() < 4:
            answers = rig.upload(site, {1: np.zeros((ITEMS, CLASSES))})
            time.sleep(0.3)
        rig.request(0, "PATCH", f"{T}/sites/s", '{"withdraw":true}', None, {"Content-Type": "application/json"})
        reason = rig.request(
            0, "POST", f"{T}/uploads", frame(0, 5), rig.token, {"Content-Type": "application/vnd.logitx.uploads"}
        )[1]["refusal"]["reason"]
        rig.expect(reason == "withdrawn", "A3 withdrawn comes before stale (RULE-20)", reason)
        rig.expect_within(
            20,
            "A13 OP13 a withdrawal releases the content (RULE-20)",
            lambda: rig.get(0, f"{T}/receipts/{answers[0].id}/content")[0] == 410,
        )
        rig.exchange("u", CLASSES, SHARDS, ITEMS, "--generation", "1s")
        sites = [rig.site(f"u{k}", "u") for k in range(20)]
        for s in sites:
            rig.upload(s, {0: np.zeros((ITEMS, CLASSES))})
        time.sleep(3)
        before = sites[0].generation()
        rig.upload(sites[0], {0: np.zeros((ITEMS, CLASSES))})
        rig.expect_within(4, "D23 5% of the sites end a generation (RULE-20)", lambda: sites[0].generation() > before)
    if what == "liar":  # LIAR-1
        rig.exchange("t", 2, 1, 500)
        random_ = np.random.default_rng(1)
        truth = random_.random((500, 2)) < 0.3

        def auroc():
            y = np.array(rig.ask(f"{T}/shards/0")["labels"][1])
            a, b = y[truth[:, 1]][:, None], y[~truth[:, 1]]
            return round(float((a > b).mean() + (a == b).mean() / 2), 3)

        for k in range(8):
            rig.upload(
                rig.site(f"h{k}", "t", "hospital"),
                {0: 2.0 * truth - 2 + random_.normal(size=(500, 2))},
                positives=[100, 100 * (k == 0)],
            )
        before = auroc()
        rig.upload(rig.site("liar", "t"), {0: 15 - 30.0 * truth}, positives=[100, 100])
        rig.expect(
            auroc() > before - 0.03,
            "R4 one clinic cannot ruin a class that one hospital knows (LIAR-1)",
            f"AUROC {before} -> {auroc()}",
        )
print("BROKEN" if rig.broken else "HELD")
sys.exit(bool(rig.broken))
