"""Sites work with ordinary authorities, proxies, networks, models and files."""

import errno
import os
import shlex
import socket
import ssl
import stat
import threading
from contextlib import closing
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any

import httpx
import imagecodecs
import numpy as np
import pydicom
import pytest
import trustme
from test_agent import make_clinic
from test_agent_items import RAMP, STORED, shown, table
from test_agent_misread import SIGNAL, write_record

import logitx
from lab import agents, files
from lab.cluster import Cluster
from lab.proxy import Proxy
from logitx import _disk, _link, _routes
from logitx._agent import downloads, items, models, settings
from logitx._agent.problems import ProblemError, UnreadableError
from logitx._agent.room import Room
from logitx._agent.settings import ModelSettings, Preprocess


class Archive(BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        self.send_response(200)
        self.end_headers()
        self.wfile.write(b"items")


def serve(issuer: trustme.CA, requests: int) -> str:
    server, context = HTTPServer(("127.0.0.1", 0), Archive), ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    issuer.issue_cert("127.0.0.1").configure_cert(context)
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
        assert client.get(serve(issuer, 1)).content == b"items"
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
    assert download() == b"items"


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
