"""Provokes some of the README's known issues.  known.py DIR marker|liar"""

import shutil
import sys
import time
from pathlib import Path

import numpy as np

from common import BIN, Rig, T, await_true, newest, setup, upload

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
