"""Nodes that joined after a site was enrolled."""

import json
import socketserver
import ssl
import threading
from contextlib import closing, suppress
from pathlib import Path

import httpx
import pytest
from steps import drain, outcomes, submit

import logitx
from lab.cluster import Cluster, Link, rewrite, wait_for
from lab.proxy import Forward, Proxy


def test_a_site_and_a_reader_outlive_every_founding_node(tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 3)) as cluster:
        exchange = cluster.exchange()
        file = cluster.enrol(exchange, tmp_path / "clinic.json")
        student = cluster.enrol(exchange, tmp_path / "student.json", "reader")
        auditor = cluster.enrol(exchange, tmp_path / "auditor.json", "reader")
        with logitx.Site(cluster.enrol(exchange, tmp_path / "hospital.json")) as running, logitx.Reader(file) as idle:
            for round_, node in enumerate(["node1", "node2", "node3"], 1):
                cluster.replace(node)
                with logitx.Site(file) as site, logitx.Reader(student) as reader:
                    submit(site, round_, [0])
                    assert outcomes(drain(site)) == [(0, round_)]
                    assert reader.refresh([0]) == 1
                submit(running, round_, [1])
                assert outcomes(drain(running)) == [(1, round_)]
                with logitx.Reader(auditor) as reader:
                    assert reader.version(1).number == round_
            assert idle.generation() == 1  # another client has told it, through their folder
        assert not set(json.loads(cluster.admin.read_text())["addresses"]) & set(cluster.credentials["addresses"])


def test_a_client_that_has_heard_of_a_replacement_gives_the_old_machine_no_token(tmp_path: Path) -> None:
    """Whoever has the old machine's file waits at its address, and the cluster is down."""
    with closing(Cluster(tmp_path / "cluster", 3)) as cluster:
        exchange = cluster.exchange()
        told, untold = (cluster.enrol(exchange, tmp_path / f"{name}.json", "reader") for name in ("told", "untold"))
        stolen = json.loads((cluster.directory / "node3.json").read_text())
        cluster.replace("node3")
        with logitx.Reader(told) as reader:
            reader.refresh()
            file = Path(f"{told}.spool/ended.json")
            wait_for("a second node's word", lambda: len(json.loads(file.read_text())["claims"][stolen["cluster"]]) > 1)
    (tmp_path / "stolen.pem").write_text(stolen["public"]["certificate"] + stolen["public"]["key"])
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(tmp_path / "stolen.pem")
    heard: list[bytes] = []

    class Thief(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError), context.wrap_socket(self.request, server_side=True) as connection:
                heard.append(connection.recv(4096))

    class Server(socketserver.ThreadingTCPServer):
        allow_reuse_address = True

    def ask(file: Path) -> str:
        with logitx.Reader(file) as reader, pytest.raises(logitx.UnreachableError) as raised:
            reader._link.ask("GET", "/generation", timeout_s=60)
        return str(raised.value)

    with Server(("127.0.0.1", int(stolen["public_listen"].rpartition(":")[2])), Thief) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        try:
            assert "removed or replaced" in ask(told)
            assert not any(heard)
            ask(untold)
            assert any(b"Bearer" in request for request in heard), "the thief is not where the clients look"
        finally:
            server.shutdown()


def test_a_site_behind_a_tunnel_keeps_to_it(cluster: Cluster, file: Path) -> None:
    rewrite(file, addresses=cluster.credentials["addresses"][:1])
    with logitx.Reader(file) as reader:
        reader.refresh()
    assert Path(f"{file}.spool/addresses.json").exists()
    with closing(Link(file)) as link, logitx.Reader(file) as reader:
        reader.refresh()
        link.do("down")
        with pytest.raises(logitx.UnreachableError):
            reader.refresh(timeout_s=1)


def test_an_address_without_tls_is_not_learnt(file: Path, proxy: Proxy) -> None:
    def meddle(_: httpx.Request, forward: Forward) -> httpx.Response:
        body = forward().json()
        return httpx.Response(200, json={**body, "addresses": [*body["addresses"], "http://127.0.0.1:1"]})

    proxy.meddle = meddle
    with logitx.Reader(file) as reader:
        reader.refresh()
    assert not Path(f"{file}.spool/addresses.json").exists()


def test_a_damaged_list_is_passed_over(file: Path) -> None:
    Path(f"{file}.spool").mkdir()
    Path(f"{file}.spool/addresses.json").write_bytes(b'{"owner": [\xff')
    with logitx.Reader(file) as reader:
        assert reader.generation() == 1


def test_a_removed_machine_cannot_make_a_client_refuse_the_members_for_good(tmp_path: Path) -> None:
    """A client that has had no word asks the old machine once. Then that is switched off."""
    with closing(Cluster(tmp_path / "cluster", 3)) as cluster:
        file = cluster.enrol(cluster.exchange(), tmp_path / "untold.json", "reader")
        stolen = json.loads((cluster.directory / "node3.json").read_text())
        cluster.replace("node3")
        port = int(stolen["public_listen"].rpartition(":")[2])
        addresses = json.loads(file.read_text())["addresses"]
        rewrite(file, addresses=sorted(addresses, key=lambda address: not address.endswith(f":{port}")))
        (tmp_path / "stolen.pem").write_text(stolen["public"]["certificate"] + stolen["public"]["key"])
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(tmp_path / "stolen.pem")
        ended = {"retired": {"node1": 2**60, "node2": 2**60}}
        body = json.dumps({"versions": [], "addresses": [], "ended": ended}).encode()

        class Thief(socketserver.BaseRequestHandler):
            def handle(self) -> None:
                with suppress(OSError), context.wrap_socket(self.request, server_side=True) as connection:
                    connection.recv(4096)
                    connection.sendall(b"HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

        class Server(socketserver.ThreadingTCPServer):
            allow_reuse_address = True

        with Server(("127.0.0.1", port), Thief) as server:
            threading.Thread(target=server.serve_forever, daemon=True).start()
            for _ in range(40):  # a client starts at any of its addresses
                for learnt in [*tmp_path.rglob("addresses.json"), *tmp_path.rglob("ended.json")]:
                    learnt.unlink()
                with logitx.Reader(file) as reader:
                    if reader._link.ask("GET", "/shards", timeout_s=60).content == body:
                        break
            else:
                pytest.fail("the thief was never asked")
            server.shutdown()
        with logitx.Reader(file) as reader:
            reader._link.ask("GET", "/generation", timeout_s=60)


def restore_at(cluster: Cluster, retired: dict[str, str], folder: Path, *authority: object) -> tuple[object, ...]:
    """Takes a backup, and gives the command that restores it at the addresses of the retired node."""
    cluster.run("backup", folder / "backup")
    authority = authority or ("--authority", cluster.directory / "authority.json")
    places = *authority, "--dir", folder / "rehearsal", "--data-dir", "{name}"
    host = f"{retired['public']},{retired['peer']}".removeprefix("https://")
    return "restore", "--backup", folder / "backup", *places, host


def rehearse(cluster: Cluster, retired: dict[str, str], folder: Path, *authority: object) -> None:
    """Leaves only a restored copy within reach, of the sites and of the operator."""
    restore, rehearsal = restore_at(cluster, retired, folder, *authority), folder / "rehearsal"
    cluster._end_nodes()  # the ports stay kept, so that no other test answers there
    cluster.run(*restore)
    cluster.run("create", "--config", rehearsal / "node1.json", "--backup", folder / "backup")
    cluster.directory, cluster.admin = rehearsal, rehearsal / "admin.json"
    cluster.restart("node1")
    cluster.healthy_leader()
    cluster.run("open")


def test_a_restore_that_is_rehearsed_on_a_retired_host_gets_no_site(tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 3)) as cluster:
        file = cluster.enrol(cluster.exchange(), tmp_path / "clinic.json")
        retired = json.loads((cluster.directory / "node1.json").read_text())["nodes"][0]
        cluster.replace("node1")
        with logitx.Reader(file) as reader:
            reader.refresh()
        rehearse(cluster, retired, tmp_path)
        with logitx.Reader(file) as reader:
            assert "has left this address" in str(reader._describe(60)[1])
        Path(f"{file}.spool/addresses.json").unlink()
        with logitx.Reader(file) as reader:
            assert reader.generation() == 1


def test_no_restore_is_rehearsed_on_a_host_that_a_running_cluster_has_left(tmp_path: Path) -> None:
    with closing(Cluster(tmp_path / "cluster", 3)) as cluster:
        retired = json.loads((cluster.directory / "node1.json").read_text())["nodes"][0]
        cluster.replace("node1")
        restore = restore_at(cluster, retired, tmp_path)
        with pytest.raises(RuntimeError, match="to rehearse, pass --new-authority"):
            cluster.run(*restore)


@pytest.mark.parametrize("is_rehearsal", [True, False])
def test_a_rehearsed_restore_gets_no_site_that_never_heard_of_the_move(tmp_path: Path, is_rehearsal: bool) -> None:
    """Only the authority tells a rehearsal from a real restore, which must serve such a site."""
    with closing(Cluster(tmp_path / "cluster", 3)) as cluster:
        file = cluster.enrol(cluster.exchange(), tmp_path / "clinic.json")
        retired = json.loads((cluster.directory / "node1.json").read_text())["nodes"][0]
        cluster.replace("node1")
        rehearse(cluster, retired, tmp_path, *["--new-authority"] * is_rehearsal)
        with logitx.Site(file) as site:
            submit(site, 1, [0])
            if is_rehearsal:
                assert "certificate" in str(site._describe(60)[1])
                assert site.pending == 1
            else:
                assert [type(answer) for answer in site.flush(120)] == [logitx.Receipt]
