"""A deposited marker is accepted for an old disk.  deposit.py DIR [bug|one-start|rebooted]
Controls: one-start leaves out the extra start on the old disk; rebooted clears the marker's directory."""

import shutil
import signal
import sys
import time

from common import BIN, Rig, T, await_true, cut, forget_marker, logged, newest, setup, upload

mode = (sys.argv[2:] or ["bug"])[0]
rig = Rig(BIN, sys.argv[1])
rig.groups = {n: 5000 + n for n in range(3)}
with rig:
    setup(rig)
    A = rig.leader()
    C, B = [n for n in range(3) if n != A]  # C stands for election before B
    upload(rig, A, 1)
    time.sleep(1)
    old = rig.folder / "backup"
    rig.processes[B].send_signal(signal.SIGSTOP)
    time.sleep(0.1)
    shutil.copytree(rig.data(B), old)
    rig.processes[B].send_signal(signal.SIGCONT)
    time.sleep(1)
    cut(rig, [(A, C)])
    time.sleep(2)  # C lags from here on
    receipts = [upload(rig, A, r) for r in range(2, 12)]
    print("A gave", receipts[-1]["id"], "; newest version", before := newest(rig, A))
    rig.processes[A].send_signal(signal.SIGSTOP)  # A hangs; its disk is good
    rig.stop([B], signal.SIGUSR2)  # B leaves its marker with C
    print(logged(rig, B, "marker")[-1:])
    if mode == "rebooted":
        forget_marker(rig, B)
    shutil.rmtree(rig.data(B))
    shutil.copytree(old, rig.data(B))  # B's disk alone is restored
    if mode != "one-start":  # a start before B's network is up
        cut(rig, [(A, C), (B, C), (A, B)])
        rig.start([B])
        time.sleep(1)
        rig.stop([B], signal.SIGTERM)
        cut(rig, [(A, C)])
    rig.start([B])
    served = await_true(lambda: newest(rig, B) is not None, 10)
    print(logged(rig, B, "opened the ledger", "shows that its log", "is sound")[1:])
    if served is None:
        print("HELD: B and C wait for A")
        sys.exit(0)
    after = newest(rig, B)
    fate = rig.get(B, f"{T}/receipts/{receipts[-1]['id']}")
    again = upload(rig, B, 100)
    print(
        "newest version now",
        after,
        "; fate of the last receipt:",
        fate[0],
        fate[1].get("reason"),
        "; a new upload gets",
        again and again["id"],
        "; first given to revision 2:",
        receipts[0]["id"],
    )
    print("BROKEN" if after < before else "HELD (C had caught up)")
    sys.exit(after < before)
