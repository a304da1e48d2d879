"""The log trusts a record that a failed sync left only in the page cache.
logsync.py DIR [bug|no-error|remounted|evicted] [NODES_HIT]
Run under `unshare -m`. The disks are ext4 on thin images; the pool under them is full for a moment,
so writes really fail.
Controls: no-error never fills the pool; remounted empties the page cache before the restart;
evicted only drops the log's cached pages before the restart."""

import os
import signal
import sys
import time

from common import BIN, T, await_true, forget_marker, logged, newest, setup, sh, upload
from thin import Thin, hit, mode

with Thin(BIN, sys.argv[1], "1G") as rig:
    setup(rig)
    upload(rig, 0, 1)

    def top(n):
        return rig.data(n).parent

    def pool(n):
        return top(n).with_suffix(".pool")

    for n in hit:
        sh("sync", "-f", top(n))
    if mode != "no-error":
        for n in hit:
            s = os.statvfs(pool(n))
            sh("mount", "-o", f"remount,size={(s.f_blocks - s.f_bfree) * s.f_frsize}", pool(n))
        await_true(lambda: all(rig.processes[n].poll() is not None for n in hit), 25)
        for n in hit:
            sh("mount", "-o", "remount,size=1100M", pool(n))
    hit = [n for n in hit if mode == "no-error" or rig.processes[n].poll() is not None]
    if len(hit) < 2:
        print("(too few write errors)")
    for n in hit:
        print(f"node{n + 1}:", logged(rig, n, "has failed")[:1])
    rig.stop(hit)
    if mode == "evicted":
        for n in hit:
            for f in (rig.data(n) / "ledger").glob("*.log*"):
                fd = os.open(f, os.O_RDONLY)
                os.posix_fadvise(fd, 0, 0, os.POSIX_FADV_DONTNEED)
                os.close(fd)
    if mode == "remounted":
        for n in hit:
            sh("umount", top(n))
            sh("mount", "-o", "loop", pool(n) / "disk", top(n))
    rig.start(hit)  # as Restart=always does
    rig.await_health()
    if len(hit) == 2:
        rig.stop([2])  # the third is down for a while, so two nodes have the receipts
    receipts = [upload(rig, r % 2, r) for r in range(2, 52)]
    print("gave 50 receipts; newest version", before := newest(rig, 0), "|", rig.summary().splitlines()[0])
    time.sleep(2)
    rig.stop(list(rig.processes), signal.SIGTERM)  # an orderly reboot of all: nothing that was synced is lost
    for n in rig.nodes:
        sh("umount", top(n))
        sh("mount", "-o", "loop", pool(n) / "disk", top(n))
        forget_marker(rig, n)
    rig.start(rig.nodes)
    back = await_true(lambda: newest(rig, 0) is not None, 20)
    for n in rig.nodes:
        print(f"node{n + 1}:", logged(rig, n, "opened the ledger")[-1])
    if back is not None:
        print("HELD" if newest(rig, 0) == before else "BROKEN", "newest version", newest(rig, 0))
        sys.exit(newest(rig, 0) != before)
    print(rig.summary().splitlines()[0])
    for n in rig.nodes:
        r = rig.command("node", "override", f"node{n + 1}", "--confirm", check=False)
        if r.returncode == 0:
            break
    await_true(lambda: newest(rig, n) is not None, 20)
    gone = sum(rig.get(n, f"{T}/receipts/{r['id']}")[0] == 404 for r in receipts)
    print(f"BROKEN: the cluster did not resume; after the best override {gone} of 50 receipts are gone")
    sys.exit(1)
