"""The web server of the archives is not trusted, and over plain HTTP neither is anyone on the way to it."""

from __future__ import annotations

import gzip
import socket
import ssl
import subprocess
import sys
import threading
import tracemalloc
import zipfile
import zlib
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest
import trustme
from test_agent import SHARDS, Clinic, make_clinic

from lab import agents
from lab.cluster import Cluster
from lab.webserver import WebServer
from logitx import LogitxError, UnreachableError
from logitx._agent import agent, archives, downloads, member, settings
from logitx._agent.downloads import Downloader
from logitx._reference import INDEX, File

INFLATED_BYTES = 512 << 20
MOST_BYTES = 64 << 20


@contextmanager
def raw_server(answer: Callable[[socket.socket], None], tls: ssl.SSLContext | None = None) -> Iterator[str]:
    """It answers one request on each connection."""
    with socket.create_server(("127.0.0.1", 0)) as server:

        def accept() -> socket.socket:
            plain = server.accept()[0]
            return tls.wrap_socket(plain, server_side=True) if tls else plain

        def serve() -> None:
            while server.fileno() >= 0:
                with suppress(OSError), accept() as caller:
                    caller.recv(65536)
                    answer(caller)

        threading.Thread(target=serve, daemon=True).start()
        yield f"http{'s' if tls else ''}://127.0.0.1:{server.getsockname()[1]}"


@contextmanager
def hostile_server(clinic: Clinic, answer: Callable[[socket.socket], None]) -> Iterator[None]:
    """The clinic has shards 0 and 1. It has to fetch shard 2, and the server gives this answer."""
    (clinic.folder / "reference/logitx-manifest/0000002.sha256").unlink()
    with raw_server(answer) as url:
        clinic.cluster.run("exchange", "set", clinic.exchange, "--archives", url)
        yield


MEASURE = """
import resource, subprocess, sys
subprocess.run(sys.argv[1:], stdout=sys.stderr)
print(resource.getrusage(resource.RUSAGE_CHILDREN).ru_maxrss * 1024)
"""


def peak_bytes(clinic: Clinic) -> int:
    """The most memory that a turn takes. The disk is limited, so that the test cannot fill it.

    A small process stands between, because a child's peak starts at the size of its parent.
    """
    clinic.set('disk = "20MB"')
    return int(
        subprocess.check_output([sys.executable, "-c", MEASURE, agents.PROGRAM, "run", "--once"], cwd=clinic.folder)
    )


def gzipped(blocks: Iterator[bytes]) -> bytes:
    packer = zlib.compressobj(9, wbits=31)
    return b"".join(map(packer.compress, blocks)) + packer.flush()


def test_an_answer_of_two_kilobytes_does_not_take_a_gigabyte_of_memory(cluster: Cluster, tmp_path: Path) -> None:
    body = gzipped(iter([gzipped(bytes(1 << 20) for _ in range(1024))]))
    head = f"HTTP/1.1 200 OK\r\nContent-Encoding: gzip, gzip\r\nContent-Length: {len(body)}\r\n\r\n"
    clinic = make_clinic(cluster, tmp_path)
    with hostile_server(clinic, lambda caller: caller.sendall(head.encode() + body)):
        assert peak_bytes(clinic) < 600e6, f"from {len(body)} bytes"


def test_the_body_of_a_redirect_is_not_kept_in_memory(cluster: Cluster, tmp_path: Path) -> None:
    locations = iter(["/again"])

    def redirect(caller: socket.socket) -> None:
        if location := next(locations, None):
            caller.sendall(f"HTTP/1.1 302 Found\r\nLocation: {location}\r\nConnection: close\r\n\r\n".encode())
            for _ in range(1024):
                caller.sendall(bytes(1 << 20))

    clinic = make_clinic(cluster, tmp_path)
    with hostile_server(clinic, redirect):
        assert peak_bytes(clinic) < 600e6


class NearlyFullDisk:
    """A disk that is nearly full, so that only memory is at stake."""

    def take(self, size_bytes: int, purpose: str, *, leaving_bytes: int = 0) -> None:
        if size_bytes + leaving_bytes > MOST_BYTES:
            raise LogitxError("no room")


@contextmanager
def encoding_server(status: int, body: bytes) -> Iterator[str]:
    class Handler(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if self.path != "/index.zip":
                return self.send_error(404)
            self.send_response(status)
            self.send_header("Location", "/elsewhere")
            self.send_header("Content-Encoding", "gzip, gzip")
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body)
            return None

        def log_message(self, *_: object) -> None:
            pass

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, args=(0.05,), daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


@pytest.mark.parametrize("status", [200, 302])
def test_a_small_answer_of_the_web_server_cannot_fill_the_memory(status: int, tmp_path: Path) -> None:
    bomb = gzip.compress(gzipped(bytes(1 << 20) for _ in range(INFLATED_BYTES >> 20)))
    room: Any = NearlyFullDisk()
    with encoding_server(status, bomb) as url, closing(Downloader(url, tmp_path, room, lambda *_: None)) as downloader:
        tracemalloc.start()
        with suppress(LogitxError):
            downloader.download("index.zip", lambda: None)
        _, peak_bytes = tracemalloc.get_traced_memory()
        tracemalloc.stop()
    assert peak_bytes < MOST_BYTES, f"an answer of {len(bomb)} bytes took {peak_bytes >> 20} MiB of memory"


def test_a_redirect_is_followed_only_on_the_same_server(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    cluster.run("manifest", "pack", tmp_path / "reference", "--out", tmp_path / "www")
    content = (tmp_path / "www/0000002.zip").read_bytes()
    with closing(WebServer(tmp_path / "www")) as inside:
        answers = [
            f"HTTP/1.1 302 Found\r\nLocation: {inside.url}/0000002.zip\r\nConnection: close\r\n\r\n".encode(),
            b"HTTP/1.1 302 Found\r\nLocation: /moved/0000002.zip\r\nConnection: close\r\n\r\n",
            b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n" + content,
        ]
        with hostile_server(clinic, lambda caller: caller.sendall(answers.pop(0))):
            assert "The agent does not go there" in clinic.once(ok=False)
            assert "a receipt for 3 of 3 shards" in clinic.once()
        assert inside.requests == []


@pytest.mark.parametrize("forgery", ["a listing that inflates", "an endless directory"])
def test_a_forged_archive_cannot_fill_the_memory(tmp_path: Path, forgery: str) -> None:
    with zipfile.ZipFile(tmp_path / "index.zip", "w", zipfile.ZIP_DEFLATED, compresslevel=1) as forged:
        if forgery == "a listing that inflates":
            with forged.open(INDEX, "w") as listing:
                listing.writelines(bytes(1 << 20) for _ in range(150))
        else:
            forged.writestr("a", b"")
            forged.filelist *= 400_000
    room: Any = NearlyFullDisk()
    tracemalloc.start()
    try:
        with pytest.raises(archives.DamagedError):
            archives.unpack(tmp_path / "index.zip", "it", File(INDEX, "0" * 64), tmp_path, room)
        assert tracemalloc.get_traced_memory()[1] < MOST_BYTES
    finally:
        tracemalloc.stop()


TRICKLES = {
    "a body": (b"HTTP/1.1 206 OK\r\nContent-Range: bytes 0-262143/900000\r\nContent-Length: 262144\r\n\r\n", b"P"),
    "a whole file": (b"HTTP/1.1 200 OK\r\n\r\n", b"P"),
    "headers": (b"HTTP/1.1 206 OK\r\nServer: ", b"P"),
    "hints": (b"", b"HTTP/1.1 103 Early Hints\r\n\r\n"),
    "pieces": (
        b"HTTP/1.1 206 OK\r\nContent-Range: bytes 0-0/900000\r\nContent-Length: 1\r\nConnection: close\r\n\r\nP",
        b"",
    ),
    "a body that keeps up the pace": (b"HTTP/1.1 206 OK\r\nContent-Range: bytes 0-262143/900000\r\n\r\nPK", bytes(500)),
}


def trickle(how: str, is_over: threading.Event) -> Callable[[socket.socket], None]:
    first, again = TRICKLES[how]

    def answer(caller: socket.socket) -> None:
        caller.sendall(first)
        while not is_over.wait(0.1) and again:
            caller.sendall(again)

    return answer


@pytest.mark.parametrize("how", TRICKLES)
def test_a_server_that_trickles_does_not_keep_the_shards_that_are_here_from_being_uploaded(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, how: str
) -> None:
    """docs/reference/agent.md: "After five minutes `run` goes on with what it has". Here a minute takes 0.4 s."""
    monkeypatch.setattr(member, "_FETCHING_S", 2.0)
    monkeypatch.setattr(downloads, "_IDLE_TIMEOUT_S", 1.0)
    is_over = threading.Event()

    def take_a_turn() -> None:
        with agent.Agent(settings.load(tmp_path / "site.toml")).opened() as opened:
            opened._members[0].turn(once=False)
            opened._members[0].take_answers(60)

    clinic = make_clinic(cluster, tmp_path)
    with hostile_server(clinic, trickle(how, is_over)):
        turn = threading.Thread(target=take_a_turn)
        turn.start()
        turn.join(20)
        receipts = clinic.listed()["receipts"]
        is_over.set()
        turn.join()
    assert receipts == 2


def test_a_server_that_trickles_over_tls_is_given_up_with_no_turn_to_end(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setattr(downloads, "_IDLE_TIMEOUT_S", 2.0)
    authority, tls = trustme.CA(), ssl.create_default_context(ssl.Purpose.CLIENT_AUTH)
    authority.issue_cert("127.0.0.1").configure_cert(tls)
    authority.cert_pem.write_to_path(tmp_path / "authority.pem")
    monkeypatch.setenv("SSL_CERT_FILE", str(tmp_path / "authority.pem"))
    room: Any = NearlyFullDisk()
    with (
        raw_server(trickle("headers", threading.Event()), tls) as url,
        closing(Downloader(url, tmp_path, room, lambda *_: None)) as downloader,
        pytest.raises(UnreachableError, match=r"too slowly|timed out"),
    ):
        downloader.download("index.zip", lambda: None)


@pytest.mark.parametrize("claimed_bytes", [900 * 10**12, 30 * 10**6])
def test_a_server_that_claims_a_huge_archive_is_not_taken_for_a_full_disk(
    cluster: Cluster, tmp_path: Path, claimed_bytes: int
) -> None:
    """The site would give up every shard that it lacks for a day, and `run --once` would say that all is done."""
    head = f"HTTP/1.1 206 OK\r\nContent-Range: bytes 0-0/{claimed_bytes}\r\nContent-Length: 1\r\n\r\nP"
    clinic = make_clinic(cluster, tmp_path)
    clinic.set('disk = "20MB"')
    with hostile_server(clinic, lambda caller: caller.sendall(head.encode())):
        assert "a receipt for 2 of 3 shards" in clinic.once(ok=False)


def test_an_endless_archive_is_cut_off(cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.setattr(downloads, "_NEVER_TOO_LARGE_BYTES", 10**6)

    def pour(caller: socket.socket) -> None:
        caller.sendall(b"HTTP/1.1 200 OK\r\n\r\nPK")
        for _ in range(1024):
            caller.sendall(bytes(1 << 16))

    clinic = make_clinic(cluster, tmp_path)
    with hostile_server(clinic, pour), agent.Agent(settings.load(tmp_path / "site.toml")).opened() as opened:
        assert not opened.once()
    record = agents.record(clinic.credentials)
    assert "seems to have 1." in record["problems"][0]
    assert (record["receipts"], len(record["assigned"])) == (2, SHARDS)
    assert not list((tmp_path / "clinic.json.agent/downloads").iterdir())


def test_one_forged_archive_does_not_keep_its_shard_away_once_the_server_is_honest(
    cluster: Cluster, tmp_path: Path
) -> None:
    clinic = make_clinic(cluster, tmp_path)
    folder = tmp_path / "www"
    cluster.run("manifest", "pack", tmp_path / "reference", "--out", folder)
    for name in ("logitx-manifest/0000002.sha256", "080.png"):
        (tmp_path / "reference" / name).unlink()
    genuine = (folder / "0000002.zip").read_bytes()
    with zipfile.ZipFile(folder / "0000002.zip", "a") as forged:
        forged.getinfo("080.png").file_size = 1 << 50
        forged.writestr("padding", bytes(1000))
    with closing(WebServer(folder)) as server:
        cluster.run("exchange", "set", clinic.exchange, "--archives", server.url)
        subprocess.run([agents.PROGRAM, "run", "--once"], cwd=tmp_path)
        (folder / "0000002.zip").write_bytes(genuine)
        printed = clinic.once()
    assert "a receipt for 3 of 3 shards" in printed


@pytest.mark.parametrize("location", ["http://xn--/", "http://xn--a.example/"])
def test_a_redirect_to_a_malformed_host_does_not_stop_the_shards_that_are_here(
    cluster: Cluster, tmp_path: Path, location: str
) -> None:
    clinic = make_clinic(cluster, tmp_path)
    answer = f"HTTP/1.1 302 Found\r\nLocation: {location}\r\nConnection: close\r\n\r\n".encode()
    with hostile_server(clinic, lambda caller: caller.sendall(answer)):
        done = subprocess.run([agents.PROGRAM, "run", "--once"], cwd=tmp_path, capture_output=True, text=True)
    assert clinic.listed()["receipts"] == 2, done.stdout


def test_an_agent_that_was_killed_while_fetching_first_uploads_what_it_has(cluster: Cluster, tmp_path: Path) -> None:
    clinic, is_over = make_clinic(cluster, tmp_path), threading.Event()
    clinic.once()
    (tmp_path / "reference/logitx-manifest/0000002.sha256").unlink()
    clinic.edit("triage.py", "-1.0", "-2.0")
    record = tmp_path / "clinic.json.agent/record.json"
    record.write_text(record.read_text().replace('"doing": ""', '"doing": "fetching the items of shard 2"'))
    with closing(WebServer(tmp_path / "archives")) as server:
        receipts: list[object] = []

        def on_request() -> None:
            receipts.append(clinic.listed()["receipts"])
            is_over.set()

        server.on_request = on_request
        cluster.run("exchange", "set", clinic.exchange, "--archives", server.url)
        with agents.running(tmp_path):
            assert is_over.wait(120), "it never went back to fetching"
    assert receipts[0] == SHARDS + 2


def test_a_network_that_asks_for_a_login_is_named(cluster: Cluster, tmp_path: Path) -> None:
    clinic = make_clinic(cluster, tmp_path)
    with hostile_server(clinic, lambda caller: caller.sendall(b"HTTP/1.1 511 Log in\r\nContent-Length: 0\r\n\r\n")):
        assert "log in with a browser" in clinic.once(ok=False)
