"""Late, large and erasing commands, and long lists, under load and through failures, with or without zones."""

import hashlib
import json
import random
import shutil
import struct
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import recoveries
from recoveries import JSON, zone
from restless import wipe
from rig import RESUME_S, await_true
from torrent import CLASSES, SHARDS, T, Torrent, enrol_many


def upsets(rig):
    """Plays four faults in turn, and names each once the cluster is well again."""
    for how in ("a kill of the leader", "a kill of all", "a wipe of each zone", "a power cut of all"):
        groups = {"a kill of the leader": [[rig.leader()]], "a wipe of each zone": [zone(rig, z) for z in range(3)]}
        for nodes in groups.get(how, [rig.nodes]):
            rig.stop(nodes)
            for node in nodes:
                if "wipe" in how:
                    wipe(rig, node)
                if "power" in how:
                    (Path(rig.unused_configs[node]["witness_dir"]) / "witness").unlink()
            rig.start(nodes)
            rig.counts["faults"] += 1
            rig.await_health()
        yield how


def late(rig):
    """Copies of commands that were carried out, and commands that were given up, arrive after contrary ones."""
    torrent = Torrent(rig)

    def command(site, change):
        point = rig.ask("/v1/admin/point")
        after = f"{point['history']}.{point['commands']}"
        headers = JSON | {"Logitx-Request": str(random.randrange(1, 2**64)), "Logitx-After": after}
        return lambda node: rig.request(node, "PATCH", f"{T}/sites/{site}", json.dumps(change), None, headers)

    def rotation(site, token):
        return command(site, {"token_hash": hashlib.sha256(token.encode()).hexdigest()})

    files = {site: rig.enrol(site, "t") for site in ("a", "b")}
    leaked = json.loads(files["a"].read_text())["token"]
    done = [rotation("a", leaked), command("t0", {"withdraw": True})]
    rig.expect([send(0)[0] for send in done] == [204, 204] and rig.get(0, T, leaked)[0] == 200, "the first copies work")
    given_up = [rotation("b", json.loads(files["b"].read_text())["token"]), command("t1", {"withdraw": True})]
    old = [leaked, json.loads(files["b"].read_text())["token"]]
    for site, file in files.items():
        rig.command("site", "rotate", site, "--exchange", "t", "--out", file)
    for site in ("t0", "t1"):
        rig.command("site", "withdraw", site, "--exchange", "t", "--undo")
    for how in upsets(rig):
        copies = {send(node)[0] for send in done for node in rig.nodes}
        strays = {(send(node)[1] or {}).get("reason") for send in given_up for node in rig.nodes}
        rig.expect(copies == {204} and strays == {"overtaken"}, f"O3 late commands after {how}", (copies, strays))
        tokens = {rig.get(node, T, token)[0] for token in old for node in rig.nodes}
        withdrawn = [site["name"] for site in rig.ask(f"{T}/sites")["sites"] if site["withdrawn"]]
        rig.expect(tokens == {401} and not withdrawn, "S3 they undo nothing", (tokens, withdrawn))
    with ThreadPoolExecutor(8) as pool:
        words = ("site", "quota", "a", "--exchange", "t", "--size")
        ended = list(pool.map(lambda k: rig.command(*words, f"{k + 1}GB", check=False).returncode, range(24)))
    rig.expect(not any(ended), "commands side by side all succeed", ended)
    torrent.finish(allowed=("live", "replaced", "withdrawn"))


def imports(rig):
    """20,000 sites are imported at once, again and again, while the leader or all nodes are killed."""
    torrent, count = Torrent(rig), 20_000
    for k, victims in enumerate(["nobody", "the leader", "the leader", "all", "all"]):
        exchange, seen = f"big{k}", Counter()
        rig.exchange(exchange, 3, 4, 10)
        nodes = {"nobody": [], "the leader": [rig.leader()], "all": rig.nodes}[victims]
        torrent.expect_receipts("before the import")
        began = time.time()
        with ThreadPoolExecutor() as pool:
            job = pool.submit(enrol_many, rig, exchange, [f"site-{n}" for n in range(count)])
            # The command writes its files before it sends anything.
            await_true(lambda: job.done() or any((rig.folder / exchange).glob("site-19999.*")), 60)  # noqa: B023
            time.sleep(0.05 * k)
            running = not job.done() and not rig.ask(f"/v1/exchanges/{exchange}/sites").get("sites")
            rig.stop(nodes)
            rig.start(nodes)
            while not job.done():
                seen[len(rig.ask(f"/v1/exchanges/{exchange}/sites").get("sites") or [])] += 1
        rig.expect(job.result().returncode == 0, f"the import outlasts a kill of {victims}", f"under way: {running}")
        if victims != "all":
            gap = torrent.longest_gap(began)
            rig.expect(gap <= RESUME_S, "D14 receipts go on", f"{gap:.2f} s")
        rig.await_health()
        seen.update(len(rig.get(node, f"/v1/exchanges/{exchange}/sites")[1]["sites"]) or -1 for node in rig.nodes)
        rig.expect(set(seen) <= {0, count}, "O3 it is all or none", dict(seen))
        files = random.sample(sorted((rig.folder / exchange).glob("*.json")), 30)
        tokens = [json.loads(file.read_text())["token"] for file in files]
        answers = {rig.get(torrent.choose(), f"/v1/exchanges/{exchange}/site", token)[0] for token in tokens}
        rig.expect(answers == {200}, "the files that it wrote work", answers)
        shutil.rmtree(rig.folder / exchange)
    torrent.finish()


def erasure(rig):
    """A site is erased, and admitted again. Through restarts, only what it had sent before may be gone."""
    torrent = Torrent(rig)
    time.sleep(15)
    erased = [told for told in torrent.told if told.site == "t0"]
    rig.command("site", "withdraw", "t0", "--exchange", "t", "--erase")
    rig.command("site", "withdraw", "t1", "--exchange", "t")
    rig.command("site", "withdraw", "t0", "--exchange", "t", "--undo")
    again = time.time() + 1
    time.sleep(12)

    def contents(receipts):
        answers = Counter()
        for told in random.sample(receipts, min(60, len(receipts))):
            status, body = rig.get(torrent.choose(), f"{T}/receipts/{told.id}/content")
            whole = status == 200 and hashlib.sha256(body).hexdigest() == told.digest
            answers["whole" if whole else status] += 1
        return dict(answers)

    for how in upsets(rig):
        gone = contents(erased)
        rig.expect(set(gone) == {410}, f"A13 erased content stays gone after {how}", gone)
        for whose, receipts in {
            "the site's later": [told for told in torrent.told if told.site == "t0" and told.time > again],
            "a withdrawn site's": [told for told in torrent.told if told.site == "t1"],
            "the others'": [told for told in torrent.told if told.site != "t0"],
        }.items():
            kept = contents(receipts)
            rig.expect(set(kept) == {"whole"}, f"A18 {whose} content is kept", kept)
    rig.expect("Uploads lost" not in rig.summary(), "D12 nothing is declared lost")
    torrent.finish(allowed=("live", "replaced", "withdrawn"))


def parse_list(body):
    """Gives a binary version's number, its count of receipts, its form, and the bytes after its labels."""
    _, _, form, _, _, number, _, _, classes, count, length = struct.unpack_from("<BBBBIQIIIII", body)
    return number, count, form, body[36 + classes + length :]


def rebuild_list(held, changes):
    """Applies changes as docs/reference/api.md says, and gives the list and whether it has the stated digest."""
    base, digest, count = struct.unpack_from("<Q32sI", changes)
    places, at = dict(held) if base else {}, 44
    for _ in range(count):
        place, present = struct.unpack_from("<IB", changes, at)
        at += 5
        places.pop(place, None)
        if present:
            places[place] = changes[at : at + 31 + changes[at + 30] + 2 * CLASSES]
            at += len(places[place])
    total = 0
    for place, line in places.items():
        total ^= int.from_bytes(hashlib.sha256(struct.pack("<I", place) + line).digest(), "big")
    return places, total == int.from_bytes(digest, "big")


def long_lists(rig):
    """Readers follow lists of 600 sites by their changes, through withdrawals, faults, an override and a restore."""
    torrent, tally, binary = Torrent(rig, 600), Counter(), {"Accept": "application/vnd.logitx.version"}

    def follow(shard):
        held = {0: {}}
        while not torrent.done.wait(0.05):
            since = random.choice([random.choice(list(held)), list(held)[-1]])
            status, body = rig.get(torrent.choose(), f"{T}/shards/{shard}?list=true&since={since}", **binary)
            if status != 200 or (version := parse_list(body))[2] != 3:
                continue
            number, count, _, changes = version
            places, matches = rebuild_list(held[since], changes)
            held[number] = places
            status, whole = rig.get(torrent.choose(), f"{T}/shards/{shard}/versions/{number}", **binary)
            same = status != 200 or parse_list(whole)[3] == b"".join(line for _, line in sorted(places.items()))
            across = "across histories" if since and since >> 22 != number >> 22 else "in one history"
            tally[across if matches and same and len(places) == count else "wrong"] += 1

    followers = [threading.Thread(target=follow, args=(shard,), daemon=True) for shard in range(SHARDS)]
    for thread in followers:
        thread.start()
    await_true(lambda: tally.total() > 100, 90)
    for k, _ in enumerate(upsets(rig)):
        rig.command("site", "withdraw", f"t{k}", "--exchange", "t")
        time.sleep(2)
    taken = time.time()
    rig.command("backup", rig.folder / "backup")
    torrent.expect_receipts("after the backup")
    undone = [(taken, recoveries.restore(rig, rig.folder / "backup"))]
    recoveries.step(rig, "open")
    time.sleep(4)
    far, cut = zone(rig, 1) + zone(rig, 2), time.time() - 1
    rig.stop(far)
    for node in far:
        wipe(rig, node)
    rig.start(far)
    undone.append((cut, recoveries.override(rig, recoveries.newest(rig, 0), "--dir", rig.folder / "setup2")))
    rig.await_health()
    time.sleep(4)
    torrent.finish(undone, recoveries.AFTER_AN_OVERRIDE)
    rig.expect("wrong" not in tally and len(tally) == 2, "A20 the changes rebuild each list", dict(tally))
