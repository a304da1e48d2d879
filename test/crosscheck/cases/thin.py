"""Disks whose writes really fail, and the arguments of the cases that use them."""

import subprocess
import sys

from common import Rig, sh

mode = (sys.argv[2:] or ["bug"])[0]
hit = list(range(int((sys.argv[3:] or [2])[0])))


class Thin(Rig):
    def mount(self, path, size):
        pool = path.with_suffix(".pool")
        pool.mkdir()
        sh("mount", "-t", "tmpfs", "-o", "size=1100M", "pool", pool)
        self.cleanup.callback(subprocess.run, ["umount", "-l", pool])
        sh("fallocate", "-l", size, pool / "disk")
        sh("mkfs.ext4", "-q", "-m0", "-E", "nodiscard,lazy_itable_init=0,lazy_journal_init=0", pool / "disk")
        sh("fallocate", "-l", size, pool / "disk")
        sh("mount", "-o", "loop", pool / "disk", path)
        self.cleanup.callback(subprocess.run, ["umount", path])
        sh("fstrim", path)  # free blocks go back to the pool
