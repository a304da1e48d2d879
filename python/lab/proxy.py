"""A hospital's proxy: it needs a password, opens TLS, speaks only HTTP/1.1, and holds whole bodies back."""

from __future__ import annotations

import base64
import ssl
import threading
from collections.abc import Callable
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import httpx
import trustme

Forward = Callable[[], httpx.Response]


class Proxy(ThreadingHTTPServer):
    def __init__(self, cluster_ca: str, bundle: Path) -> None:
        super().__init__(("127.0.0.1", 0), _Handler)
        self.url = f"http://ward:secret@127.0.0.1:{self.server_port}"
        self.bundle = bundle
        self.requests: list[httpx.Request] = []
        self.meddle: Callable[[httpx.Request, Forward], httpx.Response | None] = lambda _, forward: forward()
        """Gives the response to a request, or None to hang up."""
        authority = trustme.CA()
        authority.cert_pem.write_to_path(str(bundle))
        self.tls = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        authority.issue_cert("127.0.0.1", "localhost").configure_cert(self.tls)
        self.upstream = httpx.Client(verify=ssl.create_default_context(cadata=cluster_ca), trust_env=False, timeout=60)
        threading.Thread(target=self.serve_forever, args=(0.02,), daemon=True).start()

    def bodies(self, route: str) -> list[bytes]:
        return [r.content for r in self.requests if r.url.path.endswith(route)]

    def close(self) -> None:
        self.shutdown()
        self.server_close()
        self.upstream.close()

    def handle_error(self, *_: object) -> None:
        """Clients hang up at any moment."""


class _Handler(BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True
    server: Proxy

    def do_CONNECT(self) -> None:
        if self.headers["Proxy-Authorization"] != "Basic " + base64.b64encode(b"ward:secret").decode():
            self.send_error(407)
            return
        self.send_response(200)
        self.end_headers()
        self._origin = f"https://{self.path}"
        self.request = self.server.tls.wrap_socket(self.request, server_side=True)
        self.setup()
        self.close_connection = False

    def do_GET(self) -> None:
        size = int(self.headers.get("Content-Length", 0))
        request = httpx.Request(
            self.command, self._origin + self.path, headers=self.headers.items(), content=self.rfile.read(size)
        )
        self.server.requests.append(request)
        response = self.server.meddle(request, lambda: self.server.upstream.send(request))
        if response is None:
            self.close_connection = True
            return
        self.send_response(response.status_code)
        self.send_header("Content-Type", response.headers.get("Content-Type", ""))
        for name in ("Logitx-Slow", "Logitx-Rows"):
            if value := response.headers.get(name):
                self.send_header(name, value)
        self.send_header("Content-Length", str(len(response.content)))
        self.end_headers()
        self.wfile.write(response.content)

    do_POST = do_PUT = do_GET

    def finish(self) -> None:
        super().finish()
        self.request.close()

    def log_message(self, *_: object) -> None:
        pass
