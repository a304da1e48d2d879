"""Runs job.py on Flower or NVIDIA FLARE, and prints its speed or what a fault did. peers.sh installs them."""

import argparse
import contextlib
import importlib
import os
import re
import shutil
import signal
import sys
import tempfile
import time
from pathlib import Path
from types import ModuleType

import job
import numpy as np
from lab import Lab, wait_for


def speed(lab: Lab, peer: ModuleType) -> str:
    time.sleep(3)
    server = lab.processes("server")

    def cpu_s() -> float:
        return sum(sum(p.cpu_times()[:2]) for p in server if p.is_running())

    begin, cpu_before = time.time(), cpu_s()
    time.sleep(lab.args.run_s)
    # On few cores Flower adds all sites' batches in a burst, and a short run can fall between two of those.
    wait_for("three batches a site", lambda: sum(at >= begin for at, _ in lab.notes("added")) >= 3 * len(lab.sites))
    end, cpu_used = time.time(), cpu_s() - cpu_before
    uploads = lab.args.batch * sum(begin <= at < end for at, _ in lab.notes("added"))
    memory = sum(p.memory_info().rss for p in server if p.is_running())
    return (
        f"{uploads / (end - begin):.0f} uploads/s; server {cpu_used / (end - begin):.1f} cores, "
        f"{cpu_used / max(uploads, 1) * 1e5:.1f} CPU-s per 100,000, {memory >> 20} MB"
    )


def tally(lab: Lab, peer: ModuleType, sites: list[str]) -> str:
    sent = sum(len(re.findall(peer.ACKNOWLEDGED, (lab.dir / f"{site}.log").read_text())) for site in sites)
    added = sum(site in sites for _, site in lab.notes("added"))
    return f"{sent} batches logged as sent, {added} added"


def kill(lab: Lab, peer: ModuleType) -> str:
    """Kills every process of the server under load, and starts it again on the same files."""
    time.sleep(10)
    lab.kill("server")
    killed = time.time()
    time.sleep(2)
    at_kill = tally(lab, peer, lab.sites)
    peer.start_server(lab)
    time.sleep(120)
    later = sum(at > killed for at, _ in lab.notes("added"))
    in_all = tally(lab, peer, lab.sites)
    return f"at the kill {at_kill}; 120 s after the restart {later} more added, {in_all}; job: {peer.jobs(lab)}"


def away(lab: Lab, peer: ModuleType) -> str:
    """Cuts the first site's link for two minutes, just after it has begun on a task."""
    site, since = lab.sites[0], time.time()

    def count(name: str, after: float) -> int:
        return sum(at > after and who == site for at, who in lab.notes(name))

    wait_for("a task", lambda: count("started", since))
    time.sleep(1)
    lab.link.cut(120)
    back = time.time()
    time.sleep(60)
    # So that nothing is counted as lost merely for being on its way.
    since = time.time()
    with contextlib.suppress(TimeoutError):
        wait_for("a task", lambda: count("started", since), 15)
    lab.kill(site)
    time.sleep(10)
    first = next((f"{at - back:.0f} s" for at, who in lab.notes("added") if at > back and who == site), "never")
    errors = {text[:160] for _, text in lab.notes("errors")}
    return (
        f"the site finished {count('started', 0) - 1} batches: {tally(lab, peer, [site])}; "
        f"added again after its return: {first}; job: {peer.jobs(lab)}; errors: {sorted(errors)[:3]}"
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("peer", choices=["flower", "flare"])
    parser.add_argument(
        "variant", choices=["memory", "sqlite", "tasks", "collab"], help="two of Flower's, two of FLARE's"
    )
    parser.add_argument("--sites", type=int, default=14)
    parser.add_argument("--batch", type=int, default=256, help=f"shards in a message, at most {job.SHARDS}")
    parser.add_argument("--run-s", type=float, default=20)
    # With this, a peer has a batch on one disk before it counts. Flower then gave about 11,000 uploads a second
    # instead of 12,400, and FLARE no fewer. It is off because the peers do not do it themselves. Turn it on to
    # compare durable uploads. See journal/peers.md.
    parser.add_argument(
        "--sync", action="store_true", help="append each batch to a file, and sync it, before adding it"
    )
    # This shows what our tuning did: untuned, Flower gave 13,000 uploads a second and FLARE's tasks 20,000, much as
    # when tuned. It is off so that the peers poll as fast as they can. Turn it on to time them as shipped. See
    # journal/peers.md.
    parser.add_argument("--defaults", action="store_true", help="leave the peer's polling intervals alone")
    parser.add_argument("--fault", choices=["kill", "away"])
    parser.add_argument("--keep", action="store_true", help="keep the logs")
    args = parser.parse_args()

    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    peer, lab = importlib.import_module(args.peer), Lab(args, Path(tempfile.mkdtemp(prefix="peers-")))
    try:
        np.save(lab.dir / "batch.npy", np.random.default_rng(1).integers(0, 256, (args.batch, job.VALUES), np.uint8))
        peer.start(lab)
        wait_for("a batch from every site", lambda: len({site for _, site in lab.notes("added")}) == args.sites)
        result = {None: speed, "kill": kill, "away": away}[args.fault](lab, peer)
        print(f"{' '.join(sys.argv[1:])} (load average {os.getloadavg()[0]:.0f}): {result}")
    finally:
        for name in "server", *lab.sites:
            lab.kill(name)
        if args.keep:
            print("logs are in", lab.dir, file=sys.stderr)
        else:
            shutil.rmtree(lab.dir)


if __name__ == "__main__":
    main()
