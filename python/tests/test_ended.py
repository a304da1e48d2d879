"""What a client makes of a removed machine that answers at its old address."""

import json
import ssl
import threading
from collections.abc import Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path
from typing import Any

import pytest

import logitx
from lab.cluster import Cluster, rewrite
from logitx._link import Quiet


@dataclass
class Thief:
    address: str
    tokens: list[str] = field(default_factory=list)


@contextmanager
def impersonate(pair: dict[str, str], folder: Path, retired: dict[str, int]) -> Iterator[Thief]:
    """Shows a stolen certificate, keeps its connections open, and says that some machines have been removed."""
    (folder / "stolen.pem").write_text(pair["certificate"] + pair["key"])
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(folder / "stolen.pem")
    body = json.dumps({"versions": [], "addresses": [], "ended": {"retired": retired}}).encode()

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def handle(self) -> None:
            with suppress(OSError):
                super().handle()

        def do_GET(self) -> None:
            thief.tokens.append(self.headers["Authorization"])
            self.wfile.write(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True, do_handshake_on_connect=False)
        thief = Thief(f"https://127.0.0.1:{server.server_port}")
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            yield thief
        finally:
            server.shutdown()


def read(cluster: Cluster, node: str) -> Any:
    return json.loads((cluster.directory / f"{node}.json").read_text())


def ask(reader: logitx.Reader, address: str) -> None:
    """Asks one machine which have been removed."""
    response = reader._link._request(address, "GET", "/shards", 60, {}, Quiet())
    reader._link._revoked.learn(response.json()["ended"]["retired"], response)


def address_of(cluster: Cluster, node: str) -> str:
    return next(str(n["public"]) for n in read(cluster, node)["nodes"] if n["name"] == node)


@dataclass
class Replaced:
    """A cluster in which node2 and then node3 have been replaced, and their old files."""

    cluster: Cluster
    exchange: str
    stolen: dict[str, Any]

    def reader(self, folder: Path) -> logitx.Reader:
        """It knows only the new node3."""
        file = self.cluster.enrol(self.exchange, folder / f"{folder.name.replace('_', '-')}.json", "reader")
        rewrite(file, addresses=[address_of(self.cluster, "node3")])
        return logitx.Reader(file)


@pytest.fixture(scope="module")
def replaced(tmp_path_factory: pytest.TempPathFactory) -> Iterator[Replaced]:
    with closing(Cluster(tmp_path_factory.mktemp("replaced") / "cluster", 3)) as cluster:
        stolen = {node: read(cluster, node) for node in ("node2", "node3")}
        for node in stolen:
            cluster.replace(node)
        yield Replaced(cluster, cluster.exchange(), stolen)


def test_one_nodes_certificate_is_word_enough_of_a_removal(replaced: Replaced, tmp_path: Path) -> None:
    with replaced.reader(tmp_path) as reader, impersonate(replaced.stolen["node2"]["public"], tmp_path, {}) as thief:
        reader.generation()
        with pytest.raises(logitx.UnreachableError, match="removed or replaced"):
            ask(reader, thief.address)
        assert not thief.tokens


def test_a_connection_from_before_the_word_is_given_up(replaced: Replaced, tmp_path: Path) -> None:
    with replaced.reader(tmp_path) as reader, impersonate(replaced.stolen["node2"]["public"], tmp_path, {}) as thief:
        ask(reader, thief.address)
        reader.generation()
        with pytest.raises(logitx.UnreachableError, match="removed or replaced"):
            ask(reader, thief.address)


def test_two_nodes_are_word_enough_while_their_certificates_are_old(replaced: Replaced, tmp_path: Path) -> None:
    with replaced.reader(tmp_path) as reader:
        for stolen in replaced.stolen.values():
            with impersonate(stolen["public"], tmp_path, {"node2": 1}) as witness:
                ask(reader, witness.address)
        with impersonate(replaced.stolen["node2"]["public"], tmp_path, {}) as thief:
            with pytest.raises(logitx.UnreachableError, match="removed or replaced"):
                ask(reader, thief.address)
            assert not thief.tokens


def test_two_removed_machines_cannot_make_a_client_refuse_the_members(replaced: Replaced, tmp_path: Path) -> None:
    with replaced.reader(tmp_path) as reader:
        for stolen in replaced.stolen.values():
            with impersonate(stolen["public"], tmp_path, dict.fromkeys(["node1", "node2", "node3"], 2**60)) as thief:
                ask(reader, thief.address)
        assert reader.generation(timeout_s=30) == 1


def test_a_removed_machine_cannot_show_the_certificate_that_was_for_its_peers(
    replaced: Replaced, tmp_path: Path
) -> None:
    """That is good for the node's name, which may be its host's too."""
    with replaced.reader(tmp_path) as reader, impersonate(replaced.stolen["node2"]["peer"], tmp_path, {}) as thief:

        def ask_as_node2() -> None:
            reader._link._http.get(thief.address, extensions={"sni_hostname": "node2"}, headers={"Connection": "close"})

        ask_as_node2()
        assert len(thief.tokens) == 1
        reader.generation()
        with pytest.raises(Exception, match="removed or replaced"):
            ask_as_node2()
        assert len(thief.tokens) == 1
