"""Small promises of the operator's guides and docs/design/security.md, in turn, beside a site that uploads."""

import json
import shutil
import signal
import socket
import ssl
import subprocess
import time
from pathlib import Path

import logitx
import numpy as np

from rig import NODES, Bystander

X = "/v1/exchanges/x"


def chores(rig):
    bystander = Bystander(rig)
    random = np.random.default_rng(4)
    truth = (random.random((300, 3)) < 0.3).astype(np.uint8)
    np.save(rig.folder / "labels.npy", truth)
    rig.exchange("x", 3, 4, 100, "--validation-labels", rig.folder / "labels.npy")
    sites = [rig.site(f"h{k}", "x", "hospital") for k in range(4)]

    def guess():
        return 2.0 * truth - 1 + random.normal(size=truth.shape)

    for site in sites:
        rig.upload(site, {s: random.normal(size=(100, 3)) for s in range(4)}, validation_logits=guess())

    def run(*words):
        return subprocess.run([rig.binary, *map(str, words)], capture_output=True, text=True)

    before = rig.ask(f"{X}/shards/0?list=true")
    np.save(rig.folder / "new.npy", 1 - truth)
    rig.command("exchange", "replace-validation", "x", "--set", "new", "--validation-labels", rig.folder / "new.npy")
    rig.expect(rig.ask(f"{X}/shards/0?list=true") == before, "A11 a new validation set changes no version")
    (receipt,) = [
        a
        for a in rig.upload(sites[0], {0: random.normal(size=(100, 3))}, validation_logits=guess())
        if isinstance(a, logitx.Receipt)
    ]
    line = rig.ask(f"{X}/shards/0?list=true")["receipts"][0]
    rig.expect(
        line["id"] == receipt.id and line["calibration"] == before["receipts"][0]["calibration"],
        "A11 the old score is frozen, and old predictions are not scored",
    )
    rig.command("exchange", "set", "x", "--forbid-fixed-models")
    try:
        answers = rig.upload(sites[1], {0: random.normal(size=(100, 3))}, fixed=True)
    except logitx.SetAsideError as error:
        answers = error
    barred = isinstance(answers, logitx.SetAsideError) and sites[1].pending == 1
    kept = rig.ask(f"{X}/shards/0?list=true")["receipts"][1]["id"] == before["receipts"][1]["id"]
    rig.expect(barred and kept, "A15 a forbidden fixed model is refused, and set aside", answers)
    rig.command("exchange", "set", "x", "--forbid-fixed-models=false")
    answers = sites[1].flush(timeout_s=30)
    rig.expect([type(a) for a in answers] == [logitx.Receipt], "A15 it counts once the operator relents", answers)
    time.sleep(6)
    quality = [rig.get(n, f"{X}/quality")[1] for n in NODES]
    rig.expect(
        quality[0] == quality[1] == quality[2] and len(quality[0]["classes"]) == 3,
        "Q1 every node gives the same quality",
    )

    rig.command("backup", rig.folder / "backup")
    rig.command("export", "--exchange", "x", "--uploads", rig.folder / "export")
    passed = []
    for path in [rig.folder / "backup", *sorted((rig.folder / "export").iterdir())]:
        whole = path.read_bytes()
        corrupt = [whole[:-1], whole[: len(whole) // 2]] if path.name != "manifest.json" else []
        for at in random.integers(len(whole), size=12 if path.name != "manifest.json" else 0):
            corrupt.append(whole[:at] + bytes([whole[at] ^ 1]) + whole[at + 1 :])
        for content in corrupt:
            path.write_bytes(content)
            rig.counts["spoilt copies"] += 1
            if run("verify", path if path.name == "backup" else path.parent).returncode != 1:
                passed.append(path.name)
        path.write_bytes(whole)
    rig.expect(
        not passed and not run("verify", rig.folder / "export").returncode,
        "OP12 verify fails every spoilt copy, and passes the whole one",
        passed,
    )

    witness = Path(rig.unused_configs[1]["witness_dir"]) / "witness"
    witness.unlink()
    rig.expect_within(1.5, "OP17 a deleted marker is written again", witness.exists)
    next((rig.data(1) / "payloads").glob("*.seg*")).unlink()
    rig.expect_within(
        5, "OP5 a node stops when a file is deleted under it", lambda: rig.processes[1].poll() is not None
    )
    rig.stop([1])
    shutil.move(rig.data(1), rig.folder / "kept")
    rig.expect(run("create", "--config", rig.config(1)).returncode != 0, "OP1 create refuses beside a running cluster")
    shutil.rmtree(rig.data(1), ignore_errors=True)
    shutil.move(rig.folder / "kept", rig.data(1))
    rig.start([1])
    rig.await_health()

    def certificate():
        return ssl.get_server_certificate(("127.0.0.1", rig.ports[0]))

    old = certificate()
    renewed = run("renew", "--dir", rig.folder, *map(rig.config, NODES))
    rig.expect_within(
        15, f"OP14 a renewed certificate is used with no restart {renewed.stderr}", lambda: certificate() != old
    )

    def handshake(port, version):
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
        context.set_ciphers("ALL:@SECLEVEL=0")
        context.minimum_version = context.maximum_version = version
        try:
            with context.wrap_socket(socket.create_connection(("127.0.0.1", port), 3)) as connection:
                connection.sendall(b"GET /healthz HTTP/1.1\r\nHost: x\r\n\r\n")
                return bool(connection.recv(1))
        except OSError:
            return False

    versions = [ssl.TLSVersion.TLSv1_1, ssl.TLSVersion.TLSv1_2, ssl.TLSVersion.TLSv1_3]
    got = [[handshake(port, v) for v in versions] for port in (rig.ports[0], rig.peer_ports[0])]
    rig.expect(got == [[False, True, True], [False] * 3], "S5 old TLS, and peers with no certificate, get nothing", got)
    tokens = [
        json.loads(p.read_text())["token"].encode() for p in [rig.folder / "admin.json", *rig.folder.glob("h?.json")]
    ]
    files = [
        *rig.folder.glob("node?.log"),
        rig.folder / "backup",
        *(p for n in NODES for p in rig.data(n).rglob("*") if p.is_file()),
    ]
    rig.expect(
        not [p for p in files if p.exists() and any(t in p.read_bytes() for t in tokens)],
        "S4 no token is on a disk, in a log or in a backup",
        len(files),
    )
    bystander.finish(majority_stood=True)

    for node in (1, 2):
        rig.processes[node].send_signal(signal.SIGSTOP)
    time.sleep(5)
    got = [rig.get(0, path)[0] for path in ("/healthz", "/readyz", "/v1/status", "/v1/activity", "/metrics")]
    rig.expect(
        got == [200, 503, 200, 200, 200], "O4 O5 a node with no majority is alive, not ready, and gives its status", got
    )
