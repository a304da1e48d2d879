"""What an agent sends, what it takes from a hostile archive, and what happens to one that is away past the bound."""

import json
import socket
import ssl
import subprocess
import threading
import time
import zipfile
from contextlib import suppress

import numpy as np
from PIL import Image

from clinic import AGENT, ITEMS, SHARDS, Box, X, equip, pin
from rig import await_true


def tap(rig, box):
    """Leads a site's connections through a node's own certificate, and gives all that the site says in them."""
    pem, said = rig.folder / "tap.pem", []
    pem.write_text("".join(json.loads(rig.config(0).read_text())["public"].values()))
    tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    tls.load_cert_chain(pem)
    listener = rig.cleanup.enter_context(socket.create_server(("127.0.0.1", 0)))

    def carry(raw):
        heard = bytearray()
        said.append(heard)
        with suppress(OSError), tls.wrap_socket(raw, server_side=True) as near:
            far = rig.tls.wrap_socket(
                socket.create_connection(("127.0.0.1", rig.ports[0])), server_hostname="127.0.0.1"
            )
            near.settimeout(0.005)
            far.settimeout(0.005)
            while True:
                for source, sink in ((near, far), (far, near)):
                    with suppress(TimeoutError):
                        if not (data := source.recv(1 << 16)):
                            return far.close()
                        heard += data * (source is near)
                        sink.sendall(data)

    def accept():
        with suppress(OSError):
            while True:
                threading.Thread(target=carry, args=(listener.accept()[0],), daemon=True).start()

    threading.Thread(target=accept, daemon=True).start()
    file = box.folder / f"{box.name}.json"
    address = f"https://127.0.0.1:{listener.getsockname()[1]}"
    file.write_text(json.dumps(json.loads(file.read_text()) | {"addresses": [address]}))
    return said


def wiretap(rig):
    random = np.random.default_rng(11)
    rig.exchange("x", 2, SHARDS, ITEMS, "--generation", "2s", "--staleness-bound", "8", "--participation", "0")
    pin(rig, random, SHARDS, ITEMS)
    overheard(rig, random)
    hostile(rig)
    away(rig)


def overheard(rig, random):
    for name, flags in (("learner", []), ("quiet", ["--receive-only"])):
        box = equip(Box(rig, name), random)
        said = tap(rig, box)
        statuses = [box.run("init", "--archives", rig.folder / "archives", *flags), box.run("run", "--once")]
        everything = b"".join(said)
        secrets = [np.asarray(Image.open(path)).tobytes()[:16] for path in (box.folder / "images").iterdir()]
        secrets += [b"images/", b".png", b"cases.csv", b"PNG\r\n"]
        leaked = [secret for secret in secrets if secret in everything]
        rig.expect(statuses == [0, 0] and everything and not leaked, f"S1 {name} sends no image or name", leaked or "")
        routes = {
            line.split(b" HTTP/1.1")[0].split(X.encode())[-1]
            for line in everything.split(b"\r\n")
            if b" HTTP/1.1" in line
        }
        telling = [route for route in routes if route.startswith((b"/uploads", b"/revisions", b"/models", b"/lookups"))]
        rig.expect(bool(telling) != bool(flags), f"N5 {name} sends predictions only if it may", sorted(routes))


def hostile(rig):
    """Each archive also has files that the manifest does not name, some of them outside the folder."""
    evil = rig.folder / "evil"
    subprocess.run(["cp", "-r", rig.folder / "archives", evil], check=True)
    for archive in evil.glob("*.zip"):
        with zipfile.ZipFile(archive, "a") as file:
            for name in ("planted", "../planted", "../../planted", f"{rig.folder}/planted", "logitx-manifest/planted"):
                file.writestr(name, "planted")
    box = Box(rig, "hostile").function(settings='archives = "../evil"\n')
    status, planted = box.run("run", "--once"), list(rig.folder.rglob("planted"))
    rig.expect(not planted, "N2 only the files that the manifest names are unpacked", planted or f"status {status}")


def away(rig):
    """A model's file never changes, so it ages. Generations of 2 s stand in for those of half an hour."""
    box, fresh = Box(rig, "aging").function(), rig.site("fresh", "x", "hospital")
    rig.expect(box.run("run", "--once") == 0 and len(box.listed()) == SHARDS, "N1 the first turn has its receipts")
    began = rig.ask(f"{X}/generation")["generation"]

    def at(age):
        await_true(lambda: rig.ask(f"{X}/generation")["generation"] >= began + age, 60)
        rig.upload(fresh, {shard: np.ones((ITEMS, 2)) for shard in range(SHARDS)})
        turn = box.run("run", "--once")
        status = subprocess.run([AGENT, "status"], cwd=box.folder, capture_output=True, text=True)
        return turn, status.returncode, status.stdout

    for age in (4, 6):
        said = at(age)
        warned = len(box.listed()) == SHARDS and "too old" in said[2]
        rig.expect(warned, f"N3 status warns from half of the bound: at {age} of 8", said)
    past = at(10)
    rig.expect(not box.listed(), "B11 N3 past the bound the model has left every shard", box.listed())
    rig.expect(past[0] and past[1], "N1 N3 and the agent says so", past)
    time.sleep(1)
    rig.expect(
        box.function(shift=1).run("run", "--once") == 0 and len(box.listed()) == SHARDS, "B11 a new model counts"
    )
