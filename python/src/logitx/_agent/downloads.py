"""Fetching archives from a web server. It is not trusted, and over plain HTTP neither is anyone on the way to it.

So nothing that it sends is inflated or kept in memory, it cannot send the agent elsewhere, and it is given only so
much time and disk.
"""

from __future__ import annotations

import itertools
import math
import os
import re
import socket
import ssl
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import httpx

from .._disk import make_folder
from .._errors import LogitxError, UnreachableError
from .._routes import Routes
from .archives import DamagedError
from .problems import ProblemError, size
from .room import NoRoomError, Room

_PIECE_BYTES = 256 * 1024
"""What one request asks for at first: 8 s of a slow link. Uploads get their turn between two requests."""
_PIECE_S = 8.0
_IDLE_TIMEOUT_S = 30.0
_SLOWEST_BYTES_PER_S = 1600
"""A download is given up once it has fallen two silences behind this pace."""
_WHOLE_FILE_S = 3600.0
"""The most time beyond the turn's that a server gets if it takes no `Range`, and so cannot go on after a cut."""
_POLL_S = 0.1
_MOST_REDIRECTS = 5
_MOST_TIMES_USUAL = 20
_NEVER_TOO_LARGE_BYTES = 200_000_000
_ZIP_OVERHEAD_BYTES = 1_000_000
_ZIP_MARK = b"PK"
_LOG_IN = "If this network has a page to log in on, log in with a browser."


class TimeUpError(UnreachableError):
    """The turn has no more time for fetching. What has come is kept."""


@dataclass(frozen=True)
class Limits:
    """What the agent knows of an archive without asking the server, and how long it can wait for it."""

    usual_bytes: int | None = None
    """What as many items take that are here, and have been checked. It is None if there are none yet."""
    until: float = math.inf
    """By `time.monotonic`."""

    def most_bytes(self) -> float:
        if self.usual_bytes is None:
            return math.inf
        return max(_MOST_TIMES_USUAL * self.usual_bytes, _NEVER_TOO_LARGE_BYTES)

    def is_usual(self, size_bytes: int) -> bool:
        return self.usual_bytes is not None and size_bytes <= 2 * self.usual_bytes + _ZIP_OVERHEAD_BYTES


class _Clock:
    """Ends a request that is too slow, by shutting its socket. A timeout on silence would let one byte at a time by."""

    def __init__(self) -> None:
        self.until = math.inf
        self._too_slow_at = math.inf
        self._sockets: list[socket.socket] = []

    def start(self) -> None:
        self._too_slow_at = time.monotonic() + 2 * _IDLE_TIMEOUT_S

    def extend(self, by_s: float) -> None:
        self._too_slow_at = min(self._too_slow_at + by_s, time.monotonic() + 2 * _IDLE_TIMEOUT_S)

    def check(self) -> None:
        if time.monotonic() >= self._too_slow_at:
            raise httpx.ReadTimeout("it comes too slowly")
        if time.monotonic() >= self.until:
            raise TimeUpError("this turn's time for fetching is up")

    def trace(self, event: str, details: dict[str, Any]) -> None:
        """httpx calls it at each step of a request."""
        if event.endswith(("connect_tcp.complete", "start_tls.complete")):
            connected = details["return_value"].get_extra_info("socket")
            self._sockets = [*(earlier for earlier in self._sockets if earlier.fileno() >= 0), connected]

    @contextmanager
    def watching(self) -> Iterator[None]:
        is_over = threading.Event()

        def watch() -> None:
            while not is_over.wait(_POLL_S):
                for connected in self._sockets if time.monotonic() >= min(self._too_slow_at, self.until) else ():
                    with suppress(OSError):
                        socket.socket.shutdown(connected, socket.SHUT_RDWR)  # beneath TLS, which another thread uses

        self.check()
        threading.Thread(target=watch, daemon=True).start()
        try:
            yield
        except httpx.HTTPError:
            self.check()
            raise
        finally:
            is_over.set()
        self.check()  # a socket that was shut can look like the end of the file


class Downloader:
    """Downloads into a folder, and goes on from whatever is already there."""

    def __init__(self, url: str, folder: Path, room: Room, on_speed: Callable[[int, float], None]) -> None:
        self._url = url.rstrip("/")
        self._folder = folder
        self._room = room
        self._on_speed = on_speed
        self._piece_bytes = _PIECE_BYTES
        self._clock = _Clock()
        # This client has no token. Whatever it receives is checked against the manifest.
        self._http = httpx.Client(
            transport=Routes(_trust(), httpx.Limits()),
            trust_env=False,
            timeout=_IDLE_TIMEOUT_S,
            headers={"Accept-Encoding": "identity"},
        )

    def close(self) -> None:
        self._http.close()

    def url_of(self, name: str) -> str:
        return f"{self._url}/{name}"

    def has_begun(self, name: str) -> bool:
        return (self._folder / name).exists()

    def discard(self, pattern: str) -> None:
        for path in self._folder.glob(pattern):
            path.unlink()

    def download(self, name: str, between_pieces: Callable[[], None], limits: Limits | None = None) -> Path:
        make_folder(self._folder.parent)
        make_folder(self._folder)
        path, limits = self._folder / name, limits or Limits()
        path.touch()
        self._clock.start()
        try:
            while True:
                paused_at = time.monotonic()
                between_pieces()
                self._clock.extend(time.monotonic() - paused_at)
                self._clock.until = limits.until
                with self._clock.watching():
                    is_whole = self._fetch_piece(self.url_of(name), path, limits)
                if is_whole:
                    return path
        except NoRoomError:
            path.unlink()  # it would take the room that the shards which are here need
            raise
        except (LogitxError, OSError):
            raise
        except Exception as error:  # httpx lets errors of other kinds through, as for a redirect to a malformed name
            self._piece_bytes = _PIECE_BYTES
            if "CERTIFICATE_VERIFY_FAILED" in str(error):
                raise ProblemError(
                    f"The certificate of {self._url} is not trusted ({error}). If a proxy inspects TLS, name its "
                    f"authority's file in LOGITX_CA_BUNDLE. {_LOG_IN} Otherwise check the clock here, and tell "
                    "the operator."
                ) from error
            if isinstance(error, httpx.ProxyError) and str(error)[:3] in ("401", "403", "407"):
                raise ProblemError(
                    f"The proxy refuses to connect to {self._url} ({error}). Ask for that server to be allowed."
                ) from error
            raise UnreachableError(f"cannot fetch {self.url_of(name)}: {error or type(error).__name__}") from error

    def _get(self, url: str, headers: dict[str, str]) -> httpx.Response:
        """Follows redirects by hand, because httpx would read their bodies into memory, and would go anywhere."""
        request = self._http.build_request("GET", url, headers=headers, extensions={"trace": self._clock.trace})
        for _ in range(_MOST_REDIRECTS):
            response = self._http.send(request, stream=True)
            self._http.cookies.clear()
            if response.next_request is None:
                return response
            response.close()
            if not _is_same_server(request.url, response.next_request.url):
                raise ProblemError(
                    f"The web server sends the agent from {url} to {str(response.next_request.url)!r:.100}. "
                    f"The agent does not go there. {_LOG_IN} Or ask the operator to name the archives' server."
                )
            request = response.next_request
        raise httpx.TooManyRedirects("too many redirects")

    def _fetch_piece(self, url: str, path: Path, limits: Limits) -> bool:
        """Returns whether the file is now whole."""
        start, began = path.stat().st_size, time.monotonic()
        with closing(self._get(url, {"Range": f"bytes={start}-{start + self._piece_bytes - 1}"})) as response:
            status = response.status_code
            is_past_the_end = status == httpx.codes.REQUESTED_RANGE_NOT_SATISFIABLE
            may_be_a_page = response.headers.get("Content-Type", "").startswith("text/")
            if start and (is_past_the_end or (status == httpx.codes.PARTIAL_CONTENT and may_be_a_page)):
                with closing(self._get(url, {"Range": f"bytes=0-{len(_ZIP_MARK) - 1}"})) as beginning:
                    _of_archive(beginning)
            if is_past_the_end:
                return True
            is_refusal = response.is_client_error or status == httpx.codes.NETWORK_AUTHENTICATION_REQUIRED
            if is_refusal and status not in (httpx.codes.REQUEST_TIMEOUT, httpx.codes.TOO_MANY_REQUESTS):
                raise ProblemError(f"The web server answers {status} for {url}. {_LOG_IN} Or tell the operator.")
            response.raise_for_status()
            in_pieces = status == httpx.codes.PARTIAL_CONTENT
            # Nothing is inflated, whatever the headers say.
            blocks = response.iter_raw() if in_pieces and start else _of_archive(response)
            if not in_pieces:
                start = 0
                self._clock.until += _WHOLE_FILE_S
            stated = response.headers.get("Content-Range" if in_pieces else "Content-Length", "").rpartition("/")[2]
            total = int(stated) if re.fullmatch("[0-9]{1,30}", stated) else 0
            self._make_room(url, 0, start, total, limits)
            end = start
            with path.open("ab" if in_pieces else "wb", buffering=0) as file:
                for block in blocks:
                    self._make_room(url, len(block), end + len(block), total, limits)
                    file.write(block)
                    end += len(block)
                    self._clock.extend(len(block) / _SLOWEST_BYTES_PER_S)
        received, took_s = end - start, time.monotonic() - began
        self._on_speed(received, took_s)
        if took_s < _PIECE_S / 2 and received >= self._piece_bytes:
            self._piece_bytes *= 2
        return not in_pieces or not received or 0 < total <= end

    def _make_room(self, url: str, block_bytes: int, end: int, total: int, limits: Limits) -> None:
        """Only an archive of the usual size shows that the disk is full. Any other size is just the server's word."""
        total = max(total, end)
        if total > limits.most_bytes():
            raise DamagedError(
                f"The archive {url} seems to have {size(total)} or more, where such items take "
                f"{size(limits.usual_bytes or 0)}. Tell the operator."
            )
        try:
            # It needs as much again to be unpacked.
            self._room.take(block_bytes, f"the {size(total)} of {url}", self._folder, leaving_bytes=2 * total - end)
        except NoRoomError as error:
            if limits.is_usual(total):
                raise
            raise DamagedError(
                f"The archive {url} seems to have {size(total)} or more, which does not fit. If that is more than "
                f"it should have, tell the operator. Otherwise: {error}"
            ) from error


def _of_archive(response: httpx.Response) -> Iterator[bytes]:
    """The blocks of an answer that begins at an archive's first byte. A captive portal may answer in its place.

    That says nothing of the archive, so it raises before anything is written, and the download goes on later.
    """
    blocks = response.iter_raw()
    first = next(blocks, b"")
    if not first or not _ZIP_MARK.startswith(first[: len(_ZIP_MARK)]):
        raise UnreachableError(
            f"something other than an archive comes from {response.url}. {_LOG_IN} If it has none, tell the operator"
        )
    return itertools.chain([first], blocks)


def _trust() -> ssl.SSLContext:
    """The public authorities, and the one that the site names for a proxy which inspects TLS."""
    bundle = os.environ.get("LOGITX_CA_BUNDLE")
    try:
        context = httpx.create_ssl_context()
        context.verify_flags |= ssl.VERIFY_X509_PARTIAL_CHAIN
        context.verify_flags &= ~ssl.VERIFY_X509_STRICT  # Python 3.13 sets it, and many proxies' certificates fail it
        if bundle:
            context.load_verify_locations(cafile=bundle)
    except OSError as error:
        raise ProblemError(f"Cannot load the authorities in SSL_CERT_FILE or LOGITX_CA_BUNDLE: {error}") from error
    return context


def _is_same_server(asked: httpx.URL, other: httpx.URL) -> bool:
    """Any other address could be one inside the clinic. A move from HTTP to HTTPS is allowed."""
    return other.host == asked.host and (other.scheme, other.port) in ((asked.scheme, asked.port), ("https", None))
