"""Python sites behind links of 256 kbit/s and 600 ms, which are cut again and again."""

import asyncio
import json
import random
import signal
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress

import logitx
import numpy as np

from crowd import Crowd, Watch, X
from restless import turmoil
from rig import NODES, RESUME_S, Bystander, await_true

BYTES_PER_S, DELAY_S, PIECE = 32_000, 0.3, 1400
STORM_SHARDS = 8


class Link:
    """A tunnel to every node, which one site's credentials are made to name. All its connections share its rate."""

    loop = None

    def __init__(self, rig, credentials):
        if Link.loop is None:
            Link.loop = asyncio.new_event_loop()
            threading.Thread(target=Link.loop.run_forever, daemon=True).start()
        self.free = [0.0, 0.0]  # when each direction has sent what it was given
        self.sent = 0
        self.down = False
        self.writers = set()
        self.ports = [asyncio.run_coroutine_threadsafe(self.listen(port), Link.loop).result() for port in rig.ports]
        content = json.loads(credentials.read_text())
        credentials.write_text(
            json.dumps(content | {"addresses": [f"https://127.0.0.1:{port}" for port in self.ports]})
        )

    async def listen(self, port):
        async def carry(reader, writer):
            with suppress(OSError):
                if not self.down:
                    await asyncio.sleep(2 * DELAY_S)
                    far_reader, far_writer = await asyncio.open_connection("127.0.0.1", port)
                    self.writers |= {writer, far_writer}
                    await asyncio.gather(self.pump(reader, far_writer, 0), self.pump(far_reader, writer, 1))
            writer.close()

        return (await asyncio.start_server(carry, "127.0.0.1", 0)).sockets[0].getsockname()[1]

    async def pump(self, reader, writer, way):
        with suppress(OSError):
            while piece := await reader.read(PIECE):
                self.free[way] = max(self.free[way], self.loop.time()) + len(piece) / BYTES_PER_S
                self.sent += len(piece) * (way == 0)
                await asyncio.sleep(self.free[way] - self.loop.time())
                self.loop.call_later(DELAY_S, lambda piece=piece: writer.is_closing() or writer.write(piece))
        self.loop.call_later(DELAY_S + 0.001, writer.close)
        self.writers.discard(writer)

    def cut(self, down):
        """Ends every connection, with what is on its way. While the link is down, so does each new one."""
        self.down = down
        self.loop.call_soon_threadsafe(lambda: [writer.transport.abort() for writer in self.writers])


def satellite(rig):
    crowd = Crowd(rig, 8)
    links = [Link(rig, file) for file in crowd.files]
    watch = Watch(rig)
    crowd.start()
    for _ in range(10):
        time.sleep(4)
        for link in random.sample(links, 3):
            link.cut(down=False)
            rig.counts["cuts"] += 1
        turmoil(rig, crowd, 1)
    crowd.settle("B11 Y2 on slow links")
    fates = Counter(rig.ask(f"{X}/receipts/{receipt}").get("fate") for receipt in crowd.receipts())
    rig.expect(fates and set(fates) <= {"live", "replaced"}, "B2 every receipt has lasted", dict(fates))
    rig.expect(not watch.finish(), "B4 no version falls", len(watch.reads))


def far_failover(rig):
    """Times one such site's receipts while each node in turn is frozen, and then killed."""
    rig.exchange("x", 3, 4, 100)
    credentials = rig.enrol("far", "x")
    Link(rig, credentials)
    site = rig.cleanup.enter_context(logitx.Site(credentials))

    def upload():
        began = time.monotonic()
        site.submit(site.new_model(generation=1), 0, logits=np.random.default_rng().normal(size=(100, 3)))
        answers = site.flush(timeout_s=60)
        return round(time.monotonic() - began, 2) if [type(a) for a in answers] == [logitx.Receipt] else 60

    usual = min(upload() for _ in range(4))
    for how in (signal.SIGSTOP, signal.SIGKILL):
        waits = []
        for node in NODES:
            rig.processes[node].send_signal(how)
            waits.append(max(upload() for _ in range(2)))
            rig.stop([node])
            rig.start([node])
            rig.await_health()
            for _ in range(3):
                upload()
        rig.expect(
            max(waits) <= usual + RESUME_S,
            f"D14 {how.name} of a node delays it by 3 s at most",
            f"{waits}, usually {usual}",
        )


def play_clinics(first, step, files):
    """Submits for each clinic, flushes once a line is typed, and prints the answers."""
    with ExitStack() as stack, ThreadPoolExecutor(len(files)) as pool:
        sites = [stack.enter_context(logitx.Site(file)) for file in files]
        for k, site in enumerate(sites):
            model = site.new_model(generation=1)
            for shard in range(STORM_SHARDS):
                draws = np.random.default_rng([first + k * step, shard])
                site.submit(model, shard, logits=draws.normal(size=(500, 14)) * 3)
        print(flush=True)
        input()
        for answers in pool.map(lambda site: site.flush(timeout_s=75), sites):
            print(*[getattr(answer, "id", "refused") for answer in answers])


def storm(rig):
    """Two hundred clinics lose their links in mid-upload, and return together just as the leader is killed."""
    clinics, shards, programs = 200, STORM_SHARDS, 20
    rig.exchange("x", 14, shards, 500)
    with ThreadPoolExecutor(4) as pool:
        files = list(pool.map(lambda k: rig.enrol(f"c{k}", "x"), range(clinics)))
    links = [Link(rig, file) for file in files]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    commands = [[sys.executable, __file__, str(k), str(programs), *files[k::programs]] for k in range(programs)]
    players = [subprocess.Popen(command, **pipes) for command in commands]
    for player in players:
        rig.cleanup.callback(player.kill)

    def all_cut():
        for link in links:
            if link.sent > 20_000 and not link.down:
                link.cut(down=True)
        return all(link.down for link in links)

    def numbers():
        return [rig.ask(f"{X}/shards/{shard}").get("number", 0) for shard in range(shards)]

    await_true(all_cut, 40)
    for player in players:
        player.stdout.readline()
    time.sleep(2)
    before, leader = sum(numbers()), rig.leader()
    rig.expect(0 < before < clinics * shards, "the drill cut uploads short", before)
    bystander = Bystander(rig)
    for link in links:
        link.down = False
    for player in players:
        print(file=player.stdin, flush=True)
    await_true(lambda: sum(numbers()) > before + 50, 30)
    rig.stop([leader])
    told = sorted(answer for player in players for answer in player.stdout.read().split())
    listed = sorted(r["id"] for shard in range(shards) for r in rig.ask(f"{X}/shards/{shard}?list=true")["receipts"])
    rig.expect(
        len(told) == clinics * shards and told == listed,
        "B12 each upload has one receipt, which is listed",
        len(told),
    )
    rig.expect(numbers() == [clinics] * shards, "B12 each made one version", numbers())
    bystander.finish(majority_stood=True)
    rig.expect(rig.command("verify", check=False).returncode == 0, "every shard passes verify")


if __name__ == "__main__":
    play_clinics(int(sys.argv[1]), int(sys.argv[2]), sys.argv[3:])
