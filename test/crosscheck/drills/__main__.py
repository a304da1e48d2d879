"""Plays one drill on three real nodes, with the Python client and the operator's commands. See ../README.md."""

import argparse
import logging
import sys

import changes
import chores
import clinic
import commands
import disks
import greed
import lies
import links
import machines
import moves
import outback
import recoveries
import restless
import rounds
import spools
import syncs
import upkeep
import wiretap
from rig import Rig

DRILLS = {
    drill.__name__: drill
    for drill in (
        disks.lost,
        disks.all_lost,
        disks.fork,
        disks.override,
        lies.liar,
        greed.quota,
        greed.full,
        greed.flood,
        chores.chores,
        restless.restless,
        restless.rivals,
        restless.laggard,
        links.satellite,
        links.far_failover,
        links.storm,
        spools.spools,
        clinic.clinic,
        upkeep.dashboard,
        upkeep.upkeep,
        upkeep.squatter,
        machines.blocked,
        machines.flipped,
        machines.flipped_read,
        machines.scrub,
        machines.marker,
        clinic.learner,
        recoveries.cut_off,
        recoveries.waiting,
        recoveries.rotated,
        recoveries.enemies,
        recoveries.joining,
        recoveries.members,
        recoveries.restored,
        recoveries.differ,
        recoveries.undecided,
        commands.late,
        commands.imports,
        commands.erasure,
        commands.long_lists,
        outback.outback,
        moves.moved,
        syncs.bad_syncs,
        syncs.bad_reads,
        rounds.rounds,
        wiretap.wiretap,
        changes.changes,
    )
}

parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("drill", choices=DRILLS)
parser.add_argument("--logitx", default="bin/logitx", help="the binary to check")
parser.add_argument("--earlier", help="the binary of an earlier release, from which `changes` upgrades")
parser.add_argument("--dir", required=True, help="a new directory for disks, spools and logs")
parser.add_argument("--zones", action="store_true", help="six nodes in three zones, for the drills that allow it")

if __name__ == "__main__":
    arguments = parser.parse_args()
    logging.getLogger("logitx").setLevel(logging.ERROR)
    disk = "1G" if arguments.drill in ("full", "squatter", "scrub", "marker", "bad_syncs", "changes") else None
    zones = arguments.zones or arguments.drill == "blocked"
    with Rig(arguments.logitx, arguments.dir, disk, zones, arguments.earlier) as rig:
        DRILLS[arguments.drill](rig)
    print(f"{dict(rig.counts)}; {len(rig.broken)} broken")
    sys.exit(bool(rig.broken))
