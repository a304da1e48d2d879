"""After a failed sync of payloads, can the nodes start again?  paysync.py DIR [bug|no-error|remounted]
Run under `unshare -m`."""

import os
import sys
import time

from common import BIN, logged, setup, sh, upload
from thin import Thin, hit, mode

with Thin(BIN, sys.argv[1], "1G") as rig:
    setup(rig)
    upload(rig, 0, 1)

    def top(n):
        return rig.data(n).parent

    def pool(n):
        return top(n).with_suffix(".pool")

    time.sleep(1)
    for n in hit:
        sh("sync", "-f", top(n))
    if mode != "no-error":
        for n in hit:
            s = os.statvfs(pool(n))
            sh("mount", "-o", f"remount,size={(s.f_blocks - s.f_bfree) * s.f_frsize}", pool(n))
    upload(rig, 2, 2, 2)
    for n in hit:
        sh("mount", "-o", "remount,size=1100M", pool(n))
    for n in hit:
        print(f"node{n + 1}:", logged(rig, n, "has failed")[:1])
    rig.stop(hit)
    if mode == "remounted":
        for n in hit:
            sh("umount", top(n))
            sh("mount", "-o", "loop", pool(n) / "disk", top(n))
    rig.start(hit)
    began = time.time()
    while time.time() - began < 70 and not (ok := upload(rig, 2, 3, 1)):
        for n in hit:
            if rig.processes[n].poll() is not None:
                rig.start([n])  # Restart=always
    for n in hit:
        print(f"node{n + 1}:", *logged(rig, n, "cannot")[-2:], sep="\n  ")
    print(
        f"HELD: a receipt after {time.time() - began:.1f} s"
        if ok
        else "BROKEN: no receipt in 70 s, though the disks are well again"
    )
    sys.exit(not ok)
