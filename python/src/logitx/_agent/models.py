"""A model: an ONNX file or a Python function, which turns items into rows of numbers."""

from __future__ import annotations

import dataclasses
import hashlib
import importlib.util
import math
import re
import sys
import types
from collections.abc import Sequence
from contextlib import suppress
from pathlib import Path
from typing import Any

import numpy as np

from .._values import Floats
from . import items
from .problems import ProblemError, UnreadableError, need
from .settings import ModelSettings, Preprocess

Rows = list[Floats | UnreadableError]
"""For each item, the model's output or the reason why there is none."""

_INPUT_TYPES = {"tensor(float)": np.float32, "tensor(double)": np.float64, "tensor(float16)": np.float16}
_MOST_CHANNELS = 16
"""An axis that is longer is taken for pixels or samples."""
_WEIGHTS = re.compile(r"""["']([\w./-]+\.(?:npy|npz|pt|pth|ckpt|safetensors|onnx|pkl|joblib|h5|keras))["']""")
_LIKELY_WIDTH = 2048
_MOST_FEATURES = 4096
"""Learning needs several square matrices of this size."""


def fingerprint(*parts: object) -> str:
    return hashlib.sha256(repr(parts).encode()).hexdigest()[:32]


def files_of(settings: ModelSettings) -> list[Path]:
    """The files that the settings name, and those beside the model that are plainly part of it."""
    file = settings.file
    beside = [file.with_name(file.name + ending) for ending in (".data", "_data")]  # an ONNX model's external weights
    if settings.function:
        with suppress(OSError):  # reading it for its digest reports that
            source = file.read_text(errors="replace")
            imported = re.findall(r"^\s*(?:from|import)\s+(\w+)", source, re.MULTILINE)
            beside += [file.with_name(f"{name}.py") for name in imported]
            beside += [file.parent / name for name in _WEIGHTS.findall(source)]
    return list(dict.fromkeys([file, *settings.further_files, *filter(Path.is_file, beside)]))


def digest_files(settings: ModelSettings) -> str:
    """It changes only with the content of the model's files, so touching or copying them does not make a model new."""
    digest = hashlib.sha256()
    for path in files_of(settings):
        try:
            with path.open("rb") as file:
                while block := file.read(1 << 20):
                    digest.update(block)
        except OSError as error:
            raise ProblemError(
                f"Cannot read the model {path}: {error.strerror}. Check its name under [model]."
            ) from error
    return digest.hexdigest()


class Network:
    """A model that has been loaded."""

    def __init__(self, settings: ModelSettings, preprocess: Preprocess) -> None:
        self.settings = settings
        self.preprocess = preprocess
        self.files_digest = digest_files(settings)
        self.key = fingerprint(self.files_digest, settings.function, settings.output, preprocess)
        """Networks with one key give the same outputs."""
        self.width = len(settings.classes) or _LIKELY_WIDTH
        """How many numbers it gives for an item, as far as is known before it runs."""

    def run(self, paths: Sequence[Path]) -> Rows:
        rows = self._run(paths)
        for i, row in enumerate(rows):
            if isinstance(row, UnreadableError):
                continue
            self.check(row)
            if np.isnan(row).any() or (not self.settings.classes and np.isinf(row).any()):
                rows[i] = UnreadableError(f"{self.settings.file} gives values that are not numbers for {paths[i]}")
        return rows

    def check(self, row: Floats) -> None:
        """Tests one output against what the settings say of the model."""
        file, classes = self.settings.file, self.settings.classes
        if classes and len(row) != len(classes):
            raise ProblemError(
                f"{file} gives {len(row)} numbers for each item, but classes under [model] names {len(classes)}. "
                "Name every output of the model, in its own order."
            )
        if self.settings.gives_probabilities and (row.min() < 0 or row.max() > 1):
            raise ProblemError(f'{file} gives numbers outside 0..1. Remove gives = "probabilities" under [model].')

    def _run(self, paths: Sequence[Path]) -> Rows:
        raise NotImplementedError


def load(settings: ModelSettings, preprocess: Preprocess, threads: int | None) -> Network:
    return _Function(settings, preprocess) if settings.function else _Onnx(settings, preprocess, threads)


class _Function(Network):
    def __init__(self, settings: ModelSettings, preprocess: Preprocess) -> None:
        super().__init__(settings, preprocess)
        file = settings.file
        if str(file.parent) not in sys.path:
            sys.path.insert(0, str(file.parent))
        _forget_modules(files_of(settings))
        # It is compiled here because Python's cache of bytecode misses a change that is made within a second.
        module = types.ModuleType(f"logitx_model_{self.key}")
        module.__file__ = str(file)
        sys.modules[module.__name__] = module
        try:
            exec(compile(file.read_bytes(), file, "exec"), module.__dict__)
            self._predict = getattr(module, settings.function or "")
        except (Exception, SystemExit) as error:
            raise ProblemError(
                f"Cannot load the function {settings.function} from {file}: {error!r}. Ask its author to correct it."
            ) from error

    def _run(self, paths: Sequence[Path]) -> Rows:
        file = self.settings.file
        try:
            output = self._predict(list(paths))
        except Exception as error:
            if len(paths) == 1:
                return [UnreadableError(f"{file} fails on {paths[0]} ({error!r})")]
            # Only asking about each item alone shows which of them it cannot take.
            return [row for path in paths for row in self._run([path])]
        if hasattr(output, "detach"):
            output = output.detach().cpu().float().numpy()
        if set(getattr(output, "columns", ())) == set(self.settings.classes):
            output = output[list(self.settings.classes)]
        try:
            table = np.asarray(output, np.float32)
        except (TypeError, ValueError) as error:
            raise ProblemError(f"{file} must return a table of numbers, items x classes ({error}).") from error
        wanted = (len(paths), len(self.settings.classes))
        if table.shape != wanted:
            raise ProblemError(
                f"{file} returns an array of shape {table.shape} for {len(paths)} items, and it must be {wanted}: "
                "a row for each item, and a column for each name in classes under [model]. Correct one of the two."
            )
        return list(table)


def _forget_modules(files: list[Path]) -> None:
    """Python would go on using a helper as it was when it was first imported, under the digest of the new one."""
    sources = {file.resolve() for file in files if file.suffix == ".py"}
    names = {source.name for source in sources}
    for name, module in list(sys.modules.items()):
        origin = Path(getattr(module, "__dict__", {}).get("__file__") or "")
        if origin.name in names and origin.resolve() in sources:
            del sys.modules[name]
    for source in sources:
        with suppress(OSError):
            Path(importlib.util.cache_from_source(str(source))).unlink()
    importlib.invalidate_caches()


class _Onnx(Network):
    def __init__(self, settings: ModelSettings, preprocess: Preprocess, threads: int | None) -> None:
        super().__init__(settings, preprocess)
        file = settings.file
        runtime = need("onnxruntime", "onnx", f"Running {file}")
        options = runtime.SessionOptions()
        options.intra_op_num_threads = threads or 0
        options.log_severity_level = 4  # its errors are raised as well, and explained
        options.add_session_config_entry("session.intra_op.allow_spinning", "0")
        try:
            self._session = runtime.InferenceSession(file, options, providers=["CPUExecutionProvider"])
        except Exception as error:
            raise ProblemError(f"{file} is not an ONNX model that can be run ({error}). Copy it again.") from error
        inputs, outputs = self._session.get_inputs(), [output.name for output in self._session.get_outputs()]
        if len(inputs) != 1 or inputs[0].type not in _INPUT_TYPES:
            raise ProblemError(f"{file} must have one input, of real numbers. Ask its author for such a model.")
        self._input = inputs[0]
        self._output = settings.output or outputs[0]
        if self._output not in outputs:
            raise ProblemError(
                f"{file} has no output {self._output}. Under [model], name one of: {', '.join(outputs)}."
            )
        extent = self._session.get_outputs()[outputs.index(self._output)].shape[1:]
        if extent and all(isinstance(n, int) for n in extent):
            self.width = math.prod(extent)
        if not settings.classes and self.width > _MOST_FEATURES:
            raise ProblemError(
                f"{file} gives {self.width:,} numbers for an item, and a backbone may give {_MOST_FEATURES:,}. "
                "Ask its author for one whose features are pooled."
            )
        self._shape = [n if isinstance(n, int) else None for n in self._input.shape]
        self.preprocess = _completed(preprocess, self._shape[1:])

    def _run(self, paths: Sequence[Path]) -> Rows:
        rows: Rows = []
        for path in paths:
            try:
                rows.append(self._run_one(path))
            except UnreadableError as error:
                rows.append(error)
        return rows

    def _run_one(self, path: Path) -> Floats:
        """On a processor, a batch is hardly faster than its items one by one, and it takes far more memory."""
        file, array = self.settings.file, items.load(path, self.preprocess)
        batch, *wanted = self._shape or [None]
        if len(wanted) == 1:
            array = array.ravel()
        elif len(wanted) == array.ndim - 1 and len(array) == 1:
            array = array[0]
        elif len(wanted) == array.ndim + 1:
            array = array[None]
        if wanted and (
            len(wanted) != array.ndim or any(n and n != m for n, m in zip(wanted, array.shape, strict=True))
        ):
            raise UnreadableError(
                f"{file} takes items of shape {_written(wanted)}, but {path} is {_written(array.shape)}; "
                "check size, channels and leads under [preprocess]"
            )
        given = np.repeat(array[None], batch or 1, axis=0).astype(_INPUT_TYPES[self._input.type])
        try:
            [output] = self._session.run([self._output], {self._input.name: given})
            return np.ravel(np.asarray(output, np.float32).reshape(len(given), -1)[0])
        except Exception as error:
            raise UnreadableError(f"{file} fails on {path} ({error})") from error


def _completed(preprocess: Preprocess, shape: list[int | None]) -> Preprocess:
    """Fills in what the settings leave out from the shape of a network's input, less its first axis."""
    if len(shape) < 2:
        return preprocess
    last = preprocess.channels_last
    if last is None:
        last = (shape[-1] or sys.maxsize) < min(shape[0] or sys.maxsize, _MOST_CHANNELS + 1)
    channels, extent = (shape[-1], shape[:-1]) if last else (shape[0], shape[1:])
    size = tuple(n for n in extent if n) if all(extent) else None
    return dataclasses.replace(
        preprocess, channels_last=last, channels=preprocess.channels or channels, size=preprocess.size or size
    )


def _written(shape: Sequence[Any]) -> str:
    return " x ".join(str(n or "any") for n in shape)
