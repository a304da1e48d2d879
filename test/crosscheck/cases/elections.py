"""A node that was down for many elections is called diverged.  elections.py DIR [ELECTIONS=262]   Control: 20."""

import base64
import json
import signal
import sys
import time

from common import BIN, Rig, T, logged, setup, upload

wanted = int((sys.argv[2:] or [262])[0])
with Rig(BIN, sys.argv[1]) as rig:
    setup(rig)
    upload(rig, 0, 1)
    time.sleep(1)
    history = rig.ask(f"{T}/generation")["history"]
    rig.stop([2], signal.SIGTERM)
    upload(rig, 0, 2)
    lead = rig.leader()
    for k in range(wanted):  # plain restarts of whichever node leads
        rig.stop([lead])
        rig.start([lead])
        assert upload(rig, 1 - lead, 10 + k, 30)
        lead = rig.leader()
    rig.exchange("pump", 1, 1, 1)  # stands for the 96 MB of log after which it is trimmed
    labels = base64.b64encode(bytes([0, 1] * (1 << 19))).decode()
    for k in range(80):
        while (
            rig.request(
                lead,
                "PUT",
                "/v1/exchanges/pump/validation",
                json.dumps({"name": f"s{k}", "labels": labels}),
                None,
                {"Content-Type": "application/json"},
            )[0]
            != 200
        ):
            time.sleep(0.2)
    time.sleep(4)
    rig.start([2])
    well = rig.command("status", "--wait", "--timeout", "15s", check=False)
    print(*well.stdout.splitlines()[:3], *logged(rig, 2, "diverged", "snapshot", "is sound")[-2:], sep="\n")
    print(
        "history",
        history,
        "->",
        rig.ask(f"{T}/generation")["history"],
        "; term",
        max(n.get("term", 0) for n in rig.ask("/v1/status")["nodes"]),
    )
    print("BROKEN" if well.returncode else "HELD")
    sys.exit(well.returncode)
