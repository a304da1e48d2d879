"""A static web server for archives, which notes what it is asked."""

from __future__ import annotations

import re
import threading
from collections.abc import Callable
from contextlib import suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path


class WebServer:
    def __init__(self, folder: Path, *, ranges: bool = True) -> None:
        self.requests: list[tuple[str, int]] = []
        """The name and the first byte of each."""
        self.saw_token = False
        self.cut_after_bytes: int | None = None
        """Every answer ends after this many bytes of its body."""
        self.on_request: Callable[[], None] = lambda: None
        outer = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def do_GET(self) -> None:
                path = folder / self.path.lstrip("/")
                outer.on_request()
                outer.saw_token |= "Authorization" in self.headers
                if not path.is_file():
                    return self.send_error(404)
                content = path.read_bytes()
                asked = re.fullmatch(r"bytes=(\d+)-(\d+)", self.headers.get("Range", "")) if ranges else None
                start = int(asked[1]) if asked else 0
                outer.requests.append((path.name, start))
                if start >= len(content):
                    return self.send_error(416)
                body = content[start : int(asked[2]) + 1] if asked else content
                self.send_response(206 if asked else 200)
                self.send_header("Content-Length", str(len(body)))
                if asked:
                    self.send_header("Content-Range", f"bytes {start}-{start + len(body) - 1}/{len(content)}")
                self.end_headers()
                self.close_connection = len(body[: outer.cut_after_bytes]) < len(body)
                self.wfile.write(body[: outer.cut_after_bytes])
                return None

            def handle(self) -> None:
                with suppress(ConnectionError):
                    super().handle()

            def log_message(self, *_: object) -> None:
                pass

        self._server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self._server.server_port}"
        threading.Thread(target=self._server.serve_forever, args=(0.05,), daemon=True).start()

    def close(self) -> None:
        self._server.shutdown()
        self._server.server_close()
