"""Sites work with ordinary authorities, proxies, networks, models and files."""

import errno
import os
import re
import shlex
import shutil
import socket
import ssl
import stat
import threading
import tracemalloc
from contextlib import closing
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from types import SimpleNamespace
from typing import Any, cast
from unittest.mock import Mock

import httpx
import imagecodecs
import numpy as np
import pydicom
import pytest
import trustme
from PIL import Image
from test_agent import make_clinic
from test_agent_items import RAMP, STORED, shown, table
from test_agent_misread import SIGNAL, write_record
from test_agent_triage import make_learner, write_cases

import logitx
from lab import agents, files
from lab.cluster import Cluster
from lab.proxy import Proxy
from logitx import _disk, _link, _routes
from logitx._agent import cli, downloads, items, models, scaffold, settings
from logitx._agent.archives import DamagedError
from logitx._agent.problems import ProblemError, UnreadableError
from logitx._agent.room import Room
from logitx._agent.settings import ModelSettings, Preprocess


class Archive(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"PK items")


def serve(issuer: trustme.CA, requests: int, name: str = "127.0.0.1") -> str:
    server, context = HTTPServer(("127.0.0.1", 0), Archive), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    issuer.issue_cert(name).configure_cert(context)
    server.socket = context.wrap_socket(server.socket, server_side=True)

    def answer() -> None:
        with server:
            for _ in range(requests):
                server.handle_request()

    threading.Thread(target=answer, daemon=True).start()
    return f"https://127.0.0.1:{server.server_port}"


def test_an_authority_may_be_an_intermediate_with_a_comment_and_vouches_for_no_sibling() -> None:
    root = trustme.CA()
    issuer, sibling = root.create_child_ca(), root.create_child_ca()
    trust = _link._trust(f"\ufeff# Zertifizierungsstelle f\u00fcr Kliniken\n{issuer.cert_pem.bytes().decode()}", None)
    with httpx.Client(verify=trust) as client:
        assert client.get(serve(issuer, 1)).content == b"PK items"
        with pytest.raises(httpx.ConnectError, match="CERTIFICATE_VERIFY_FAILED"):
            client.get(serve(sibling, 1))


def test_archives_under_an_unknown_authority_are_a_problem_until_the_bundle_names_it(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    make_clinic(cluster, tmp_path)
    url, room = serve(authority := trustme.CA(), 2), Room(settings.load(tmp_path / "site.toml"))

    def download() -> bytes:
        with closing(downloads.Downloader(url, tmp_path / "downloads", room, lambda *_: None)) as downloader:
            return downloader.download("a.zip", lambda: None).read_bytes()

    with pytest.raises(ProblemError, match="LOGITX_CA_BUNDLE"):
        download()
    authority.cert_pem.write_to_path(tmp_path / "bundle.pem")
    monkeypatch.setenv("LOGITX_CA_BUNDLE", str(tmp_path / "bundle.pem"))
    assert download() == b"PK items"


@pytest.mark.parametrize(
    ("url", "no_proxy", "is_exempt"),
    [
        ("https://10.1.2.3:7000", "localhost, 10.0.0.0/8", True),
        ("https://11.1.2.3:7000", "10.0.0.0/8,fd00::/8", False),
        ("https://[fd00::7]:7000", "fd00::/8", True),
        ("https://[::1]:7000", "[::1]:7000", True),
        ("https://a.clinic.test", "fd00::/8,.clinic.test", True),
        ("https://a.clinic.test", "*.clinic.test:443", True),
        ("https://a.clinic.test:7000", "a.clinic.test:443,nic.test", False),
        ("https://a.clinic.test", "https://a.clinic.test", True),
        ("https://a.clinic.test", "localhost,*", True),
    ],
)
def test_no_proxy(url: str, no_proxy: str, is_exempt: bool) -> None:
    assert _routes.is_exempt(httpx.URL(url), no_proxy) == is_exempt


def test_a_socks_proxy_matters_only_if_it_would_be_used(
    file: Path, proxy: Proxy, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("ALL_PROXY", proxy.url.replace("http", "socks"))
    monkeypatch.setenv("NO_PROXY", "fd00::/8")
    with logitx.Reader(file) as reader:
        assert reader.generation() == 1
    monkeypatch.delenv("https_proxy")
    with logitx.Reader(file) as reader, pytest.raises(logitx.ProxyError, match="HTTPS_PROXY") as raised:
        reader.generation()
    assert "secret" not in str(raised.value)


def test_a_second_address_is_tried_while_the_first_is_silent(file: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    resolve, connect, ended = socket.getaddrinfo, _routes._connect, threading.Event()

    def hang(address: Any, timeout_s: float | None) -> socket.socket:
        if address == "silent":
            ended.wait()
            raise TimeoutError
        return connect(address, timeout_s)

    monkeypatch.setattr(socket, "getaddrinfo", lambda *a, **k: ["silent", *resolve(*a, **k)])
    monkeypatch.setattr(_routes, "_connect", hang)
    with logitx.Reader(file) as reader:
        assert reader.generation() == 1
    ended.set()


def test_the_service_gets_the_variables_of_the_shell_that_set_it_up(
    cluster: Cluster, tmp_path: Path, proxy: Proxy, monkeypatch: pytest.MonkeyPatch
) -> None:
    make_clinic(cluster, tmp_path).init("--model", "triage.py:predict", "--classes", "c2,c0")
    unit, file = (tmp_path / "logitx-site.service").read_text(), tmp_path / "logitx-site.env"
    assert f"EnvironmentFile=-{file}\n" in unit
    assert ("secret" not in unit, stat.S_IMODE(file.stat().st_mode)) == (True, 0o600)
    saved = dict(word.split("=", 1) for word in shlex.split(file.read_text(), comments=True))
    assert saved.items() >= {name: os.environ[name] for name in ("https_proxy", "LOGITX_CA_BUNDLE", "PATH")}.items()
    monkeypatch.setenv("NO_PROXY", "elsewhere.test")
    assert "This terminal has NO_PROXY, and the service does not" in agents.command(tmp_path, "check")


def test_a_function_may_use_workers_that_are_not_forked(tmp_path: Path) -> None:
    (tmp_path / "my-model.py").write_text(
        "from concurrent.futures import ProcessPoolExecutor\nfrom multiprocessing import get_context\n"
        "def one(path):\n    return [len(path.name)]\n"
        "def predict(paths):\n    with ProcessPoolExecutor(1, get_context('spawn')) as pool:\n"
        "        return list(pool.map(one, paths))\n"
    )
    model = ModelSettings(tmp_path, tmp_path / "my-model.py", "predict", classes=("a",))
    with closing(models.load(model, Preprocess(), 1)) as network:
        assert np.array(network.run([Path("a"), Path("abc")])).tolist() == [[1], [3]]


@pytest.mark.parametrize("row", ["[9, -2, float('nan'), 9]", "{'c0': float('nan'), 'c2': -2, 'tb': 9, 'copd': 9}"])
def test_a_model_may_have_further_outputs_and_nan_where_it_abstains(cluster: Cluster, tmp_path: Path, row: str) -> None:
    clinic = make_clinic(cluster, tmp_path)
    (tmp_path / "triage.py").write_text(f"def predict(paths):\n    return [{row} for _ in paths]\n")
    clinic.edit("site.toml", '["c2", "c0"]', '["", "c2", "c0", ""]\npositives = { c2 = 9, c0 = 0 }')
    clinic.once()
    assert clinic.logit(2) == -2
    assert np.isnan(clinic.version(0).probabilities[:, :2]).all()


@pytest.mark.parametrize(("shape", "wanted"), [((150, 2, 1), SIGNAL[:150]), ((2, 150, 1), SIGNAL[:150].T)])
def test_a_network_may_take_a_record_as_an_image(tmp_path: Path, shape: tuple[int, ...], wanted: Any) -> None:
    file = files.write_network(tmp_path / "m.onnx", shape, ("Flatten", [], {}))
    [row] = models.load(ModelSettings(tmp_path, file, None), Preprocess(), 1).run([write_record(tmp_path / "a.hea")])
    assert row == pytest.approx(wanted.ravel(), abs=1e-3)


@pytest.mark.parametrize("syntax", ["JPEGLosslessSV1", "JPEGLSLossless", "JPEGExtended12Bit"])
def test_compressed_dicom_is_read(tmp_path: Path, syntax: str) -> None:
    dataset, stored = pydicom.dcmread(files.write_dicom(tmp_path / "a.dcm", RAMP, inverted=False)), STORED.astype("u2")
    frame = imagecodecs.jpeg8_encode(stored, level=100, bitspersample=12, lossless="Lossless" in syntax)
    dataset.PixelData = pydicom.encaps.encapsulate(
        [bytes(imagecodecs.jpegls_encode(stored) if "LSL" in syntax else frame)]
    )
    dataset["PixelData"].VR = "OB"
    dataset.file_meta.TransferSyntaxUID = getattr(pydicom.uid, syntax)
    dataset.save_as(tmp_path / "a.dcm")
    assert items.load(tmp_path / "a.dcm", Preprocess())[0] == pytest.approx(RAMP, abs=2e-3)


def test_dicom_with_common_slips_is_read(tmp_path: Path) -> None:
    assert shown(tmp_path, WindowCenter=0, WindowWidth=0) == pytest.approx(RAMP, abs=1e-3)
    [greys] = table(0, 12, np.arange(4096))
    greys.LUTData = greys.LUTData[:-1]
    assert shown(tmp_path, VOILUTSequence=[greys]) == pytest.approx(RAMP, abs=1e-3)
    bare = pydicom.Dataset(pydicom.dcmread(files.write_dicom(tmp_path / "a.dcm", RAMP)))
    for implicit in (True, False):
        pydicom.dcmwrite(tmp_path / "bare.dcm", bare, implicit_vr=implicit, little_endian=True)
        assert items.load(tmp_path / "bare.dcm", Preprocess())[0] == pytest.approx(RAMP, abs=1e-3)
    (tmp_path / "junk.dcm").write_text("no image")
    with pytest.raises(UnreadableError, match=r"junk\.dcm"):
        items.load(tmp_path / "junk.dcm", Preprocess())


@pytest.mark.parametrize("number", [errno.EINVAL, errno.EIO])
def test_a_folder_that_cannot_be_synced_is_an_error_only_if_the_disk_failed(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, number: int
) -> None:
    def fsync(descriptor: int) -> None:
        if stat.S_ISDIR(os.fstat(descriptor).st_mode):
            raise OSError(number, os.strerror(number))

    monkeypatch.setattr(os, "fsync", fsync)
    if number == errno.EIO:
        with pytest.raises(OSError, match=tmp_path.name):
            _disk.replace(tmp_path / "a", b"new")
    else:
        _disk.replace(tmp_path / "a", b"new")
    assert (tmp_path / "a").read_bytes() == b"new"


PAGE = b"<html>Please log in</html>"


@pytest.mark.parametrize("begun_bytes", [0, 10, 500])
@pytest.mark.parametrize("portal", ["page", "nothing", "static", "511", "403", "redirect"])
def test_a_captive_portal_costs_a_download_nothing(tmp_path: Path, portal: str, begun_bytes: int) -> None:
    content, room = b"PK" + bytes(range(256)) * 4, cast(Any, SimpleNamespace(take=lambda *_, **__: None))
    (tmp_path / "a.zip").write_bytes(content[:begun_bytes])
    starts: list[int] = []

    def answer(request: httpx.Request) -> httpx.Response:
        first, last = map(int, re.findall(r"\d+", request.headers["Range"]))
        starts.append(first)
        whole, kind = (content, "application/zip") if portal == "gone" else (PAGE, "text/html")
        status, body, headers = int(portal) if portal.isdigit() else 200, PAGE, {"Content-Type": kind}
        if portal in ("gone", "static"):
            status, body = (206, whole[first : last + 1]) if first < len(whole) else (416, PAGE)
            headers["Content-Range"] = f"bytes {first}-{first + len(body) - 1}/{len(whole)}"
        elif portal == "nothing":
            status, body = 204, b""
        elif portal == "redirect":
            status, headers["Location"] = 302, "http://login.invalid/"
        return httpx.Response(status, headers=headers, stream=httpx.ByteStream(body))

    with closing(downloads.Downloader("http://files.invalid", tmp_path, room, lambda *_: None)) as downloader:
        downloader._http = httpx.Client(transport=httpx.MockTransport(answer))
        with pytest.raises(logitx.LogitxError, match=r"log in|511") as raised:
            downloader.download("a.zip", lambda: None)
        assert not isinstance(raised.value, DamagedError)
        portal, starts[:] = "gone", []
        assert downloader.download("a.zip", lambda: None).read_bytes() == content
    assert starts == [begun_bytes]


def test_a_portals_certificate_does_not_stop_offline_learning(
    cluster: Cluster, tmp_path: Path, proxy: Proxy, monkeypatch: pytest.MonkeyPatch
) -> None:
    write_cases(tmp_path)
    clinic = make_learner(cluster, tmp_path)
    clinic.once()
    (tmp_path / "triage.onnx").unlink()
    monkeypatch.delenv("LOGITX_CA_BUNDLE")
    assert "is not trusted" in clinic.once(ok=False)
    assert (tmp_path / "triage.onnx").exists()
    assert re.search("PROBLEM .* is not trusted", agents.command(tmp_path, "check", ok=False))


def test_archives_are_not_held_to_the_stricter_rules_of_python_3_13(monkeypatch: pytest.MonkeyPatch) -> None:
    strict = ssl.create_default_context()
    strict.verify_flags |= ssl.VERIFY_X509_STRICT
    monkeypatch.setattr(httpx, "create_ssl_context", lambda: strict)
    assert not downloads._trust().verify_flags & ssl.VERIFY_X509_STRICT


def test_a_hosts_final_dot_is_no_part_of_its_certificate(monkeypatch: pytest.MonkeyPatch) -> None:
    issuer, resolve = trustme.CA(), socket.getaddrinfo
    monkeypatch.setattr(socket, "getaddrinfo", lambda _, *rest, **how: resolve("127.0.0.1", *rest, **how))
    monkeypatch.setenv("no_proxy", "*")
    url = serve(issuer, 1, "lx1.test").replace("127.0.0.1", "lx1.test.")
    routes = _routes.Routes(_link._trust(issuer.cert_pem.bytes().decode(), None), httpx.Limits())
    with httpx.Client(transport=routes, trust_env=False) as client:
        assert client.get(url).status_code == 200


@pytest.mark.parametrize("error", [KeyError, OSError])
def test_a_user_with_no_name_goes_by_its_number(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch, error: type[Exception]
) -> None:
    make_clinic(cluster, tmp_path)
    (tmp_path / "site.toml").unlink()
    monkeypatch.chdir(tmp_path)
    monkeypatch.setattr("getpass.getuser", Mock(side_effect=error))
    scaffold.init(cli._parser().parse_args(["init", "--model", "triage.py:predict", "--classes", "c2,c0"]), print)
    assert f"User={os.getuid()}\n" in (tmp_path / "logitx-site.service").read_text()


def test_names_may_have_letters_that_the_locale_lacks(
    cluster: Cluster, tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    """ASCII is the one such locale that every system has."""
    folder, rng = tmp_path / "\u0141\u00f3d\u017a", np.random.default_rng(0)
    exchange = cluster.exchange(shards=1, items=4)
    paths = [folder / f"{'own' if n >= 4 else 'reference'}/zdj\u0119cie{n}.png" for n in range(44)]
    for path in paths:
        path.parent.mkdir(parents=True, exist_ok=True)
        Image.fromarray(rng.integers(256, size=(8, 8), dtype=np.uint8)).save(path)
    cluster.run("manifest", "build", folder / "reference", "--items-per-shard", 4)
    cluster.run("manifest", "pin", folder / "reference", "--exchange", exchange)
    cluster.run("manifest", "pack", folder / "reference", "--out", folder / "nap\u0119d")
    shutil.rmtree(folder / "reference")
    cluster.enrol(exchange, folder / "c.json").rename(folder / "wa\u017cne.json")
    files.write_cases(folder / "w\u0142asne.csv", paths[4:], ["c0"], np.arange(40)[:, None] % 2)
    files.write_network(folder / "sie\u0107.onnx", (1, 8, 8), ("Flatten", [], {}))
    for name, value in {"LC_ALL": "C", "PYTHONUTF8": "0", "PYTHONCOERCECLOCALE": "0"}.items():
        monkeypatch.setenv(name, value)
    for left_by_a_mac in ("._a.onnx", "._a.csv"):
        (folder / left_by_a_mac).touch()
    agents.command(folder, "init", "--archives", "nap\u0119d")
    for command in (["check"], ["run", "--once"], ["status"], ["rollback", "--list"]):
        agents.command(folder, *command)
    assert paths[0].exists()


def with_text(tmp_path: Path, tag: str, text: str) -> Path:
    tags: dict[str, Any] = {"WindowCenter": 2047.5, "WindowWidth": 3000.5, "RescaleSlope": 1.5, "RescaleIntercept": 0.5}
    tags[tag] = "12345678"
    path = files.write_dicom(tmp_path / "a.dcm", RAMP, **tags)
    path.write_bytes(path.read_bytes().replace(b"12345678", text.ljust(8).encode()))
    return path


@pytest.mark.parametrize("text", ["1,5", "1,5\\2,5", "1,500000", "0,15E1"])
@pytest.mark.parametrize("tag", ["WindowCenter", "RescaleSlope", "RescaleIntercept"])
def test_a_decimal_comma_in_dicom_is_read(tmp_path: Path, tag: str, text: str) -> None:
    wanted = items.load(with_text(tmp_path, tag, "1.5"), Preprocess())
    assert items.load(with_text(tmp_path, tag, text), Preprocess()) == pytest.approx(wanted)


@pytest.mark.parametrize("text", ["2,048", "1.024,5", "auto"])
def test_a_number_in_dicom_that_is_not_clear_is_named(tmp_path: Path, text: str) -> None:
    with pytest.raises(UnreadableError, match=f"WindowWidth is '?{text}"):
        items.load(with_text(tmp_path, "WindowWidth", text), Preprocess())


@pytest.mark.parametrize("name", ["a.dcm", "a.png"])
def test_a_radiograph_is_read_in_a_few_times_its_own_size(tmp_path: Path, name: str) -> None:
    grey = np.tile(np.linspace(0, 1, 2048), (2048, 1))
    files.write_dicom(tmp_path / "a.dcm", grey, WindowCenter=2000, WindowWidth=3800)
    Image.fromarray(np.rint(grey * 65535).astype(np.uint16)).save(tmp_path / "a.png")
    items.load(tmp_path / name, Preprocess(size=(8, 8)))  # which imports the decoders
    tracemalloc.start()
    read = items.load(tmp_path / name, Preprocess(size=(8, 8)))
    peak_bytes = tracemalloc.get_traced_memory()[1]
    tracemalloc.stop()
    assert read[0, 0] == pytest.approx(np.arange(0.5, 8) / 8, abs=0.06)
    assert peak_bytes < 14 * grey.size


def test_a_network_may_take_images_with_no_axis_of_channels(tmp_path: Path) -> None:
    file = files.write_network(tmp_path / "m.onnx", (20, 24), ("Flatten", [], {}))
    Image.new("RGB", (50, 60), (51, 51, 51)).save(tmp_path / "a.png")
    [row] = models.load(ModelSettings(tmp_path, file, None), Preprocess(), 1).run([tmp_path / "a.png"])
    assert row == pytest.approx(np.full(20 * 24, 0.2), abs=1e-3)


@pytest.mark.parametrize(("name", "advice"), [("b.EDF", "WFDB"), ("b.xml", "WFDB"), ("a.dat", "its header, a.hea")])
def test_a_signal_in_another_format_is_not_told_to_become_an_image(tmp_path: Path, name: str, advice: str) -> None:
    write_record(tmp_path / "a.hea")
    (tmp_path / name).write_text("0       X X X X")
    with pytest.raises(UnreadableError, match=advice):
        items.load(tmp_path / name, Preprocess())
