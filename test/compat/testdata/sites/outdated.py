"""A site of release 0.1 or 0.2 that is running when the upgrade is finalized, and then has two uploads to send.

Usage: outdated.py COMMAND..., which finalizes it.
"""

import subprocess
import sys

import logitx
import numpy as np

with logitx.Site("client.json") as site:
    model = site.new_model(site.generation())
    site.submit(model, 0, logits=np.zeros((4, 3)))
    assert len(site.flush(timeout_s=60)) == 1
    model = site.new_model(site.generation())
    subprocess.run(sys.argv[1:], check=True)
    for shard in range(2):
        site.submit(model, shard, logits=np.ones((4, 3)))
    print(site.flush(timeout_s=60))
