"""A site's Python function, which runs in a process of its own.

An interpreter keeps every module that it has imported, with whatever weights that has loaded. So only a new process is
sure to predict with the files as they are now, and with no other exchange's modules.
"""

from __future__ import annotations

import ast
import functools
import importlib.util
import json
import os
import queue
import re
import signal
import subprocess
import sys
import threading
import warnings
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import IO, Any

from .problems import ProblemError
from .settings import ModelSettings

_WEIGHTS = re.compile(r"""["']([\w./-]+\.(?:npy|npz|pt|pth|ckpt|safetensors|onnx|pkl|joblib|h5|keras))["']""")
_POLL_S = 0.5


class EndedError(ProblemError):
    """The process has gone. The item that it was given may be the cause, or not."""


class Process:
    """`on_wait` is called now and then while the function loads or works."""

    def __init__(self, settings: ModelSettings, files: Iterable[Path], on_wait: Callable[[], None]) -> None:
        self._file = settings.file
        self._on_wait = on_wait
        # Python's cache of bytecode misses a change that is made within a second.
        for source in (file for file in files if file.suffix == ".py"):
            with suppress(OSError):
                Path(importlib.util.cache_from_source(str(source))).unlink()
        worker = Path(__file__).with_name("worker.py")
        self._process = subprocess.Popen(
            [sys.executable, worker, settings.file, settings.function or "", json.dumps(settings.outputs)],
            cwd=settings.folder,
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            start_new_session=True,  # Ctrl-C is for the agent, which then ends this process and its children
        )
        self._replies = queue.SimpleQueue[bytes]()
        try:
            threading.Thread(target=self._listen, args=(self._process.stdout,), daemon=True).start()
            if failure := self._reply().get("failed"):
                raise ProblemError(
                    f"Cannot load the function {settings.function} from {settings.file}: {failure}. "
                    "Ask its author to correct it."
                )
        except BaseException:
            self.close()
            raise

    def close(self) -> None:
        if self.is_alive() and os.name == "posix":
            with suppress(ProcessLookupError):
                os.killpg(self._process.pid, signal.SIGKILL)
        self._process.kill()
        self._process.wait()
        with suppress(OSError):
            assert self._process.stdin
            self._process.stdin.close()

    def is_alive(self) -> bool:
        return self._process.poll() is None

    def ask(self, paths: Sequence[Path]) -> dict[str, Any]:
        """The reply has `shape` and `values`, or says why the function `failed`, or why its output is `unusable`."""
        assert self._process.stdin
        names = [str(path.absolute()) for path in paths]  # it runs in another folder
        try:
            with suppress(OSError):  # it has ended, which is reported below
                self._process.stdin.write(json.dumps(names).encode() + b"\n")
                self._process.stdin.flush()
            return self._reply()
        except BaseException:
            self.close()  # or its reply would be taken for that of the next request
            raise

    def _listen(self, pipe: IO[bytes]) -> None:
        with pipe:
            for line in pipe:
                if line.endswith(b"\n"):
                    self._replies.put(line)

    def _reply(self) -> dict[str, Any]:
        while True:
            was_alive = self.is_alive()
            with suppress(queue.Empty):
                return dict(json.loads(self._replies.get(timeout=_POLL_S)))
            if not was_alive:
                raise EndedError(
                    f"The process that runs {self._file} ended with code {self._process.returncode}. "
                    "It may have run out of memory. Show the agent's log to the model's author."
                )
            self._on_wait()


def files_used_by(settings: ModelSettings) -> list[Path]:
    """The modules beside the function that it imports, directly or not, and the weights that any names in quotes."""
    root = settings.file.parent
    found = [settings.file]
    for source in found:  # it grows meanwhile
        if source != settings.file and source.suffix != ".py":
            continue
        try:
            status = source.stat()
            imports, weights = _named_in(source, (status.st_size, status.st_mtime_ns, status.st_ctime_ns))
        except OSError:
            continue  # reading it for its digest reports that
        candidates = []
        for level, name in imports:
            folder = source.parents[min(level, len(source.parents)) - 1] if level else root
            for part in filter(None, name.split(".")):
                folder = folder / part
                candidates += [folder.with_name(f"{part}.py"), folder / "__init__.py"]
        candidates += [folder / name for name in weights for folder in (source.parent, root, settings.folder)]
        found += [path for path in dict.fromkeys(candidates) if path not in found and path.is_file()]
    return found[1:]


@functools.lru_cache(maxsize=4096)
def _named_in(source: Path, _stamp: object) -> tuple[list[tuple[int, str]], list[str]]:
    """What may be modules, each with the number of dots before it, and what may be files of weights."""
    content = source.read_bytes()
    imports = []
    with suppress(SyntaxError, ValueError), warnings.catch_warnings():  # loading it reports those
        warnings.simplefilter("ignore")
        nodes = (node for node in ast.walk(ast.parse(content)) if isinstance(node, ast.Import | ast.ImportFrom))
        for node in sorted(nodes, key=lambda node: node.lineno):
            level, package = (node.level, node.module or "") if isinstance(node, ast.ImportFrom) else (0, "")
            imports += [(level, f"{package}.{alias.name}") for alias in node.names]
    return imports, _WEIGHTS.findall(content.decode(errors="replace"))
