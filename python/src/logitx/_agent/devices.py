"""Whether an ONNX model runs on a GPU."""

from __future__ import annotations

from typing import Any

import numpy as np

from .._values import Floats
from .problems import ProblemError
from .settings import ModelSettings

ADVICE = "Install onnxruntime-gpu[cuda,cudnn] in place of onnxruntime, and check the GPU's driver."

_CPU = "CPUExecutionProvider"
_CUDA = "CUDAExecutionProvider"
# They are named, because some other providers send the items to a service. TF32 would round the features, and the
# exported model is tried on the processor. CUDA's search for the best convolution is repeated for each size of batch.
_GPUS: dict[str, dict[str, str]] = {
    _CUDA: {"use_tf32": "0", "cudnn_conv_algo_search": "HEURISTIC"},
    "ROCMExecutionProvider": {},
    "DmlExecutionProvider": {},
}
_ROUNDING = 0.01
"""The share of the largest output by which half precision may make two runs differ."""


def providers(runtime: Any, settings: ModelSettings) -> list[tuple[str, dict[str, str]]]:
    """Those to try, in order."""
    available = runtime.get_available_providers() if settings.device != "cpu" else ()
    if _CUDA in available and hasattr(runtime, "preload_dlls"):
        runtime.preload_dlls()  # it finds the libraries that pip has installed
    return [*((name, options) for name, options in _GPUS.items() if name in available), (_CPU, {})]


def gpu_of(session: Any, settings: ModelSettings) -> str | None:
    """ONNX Runtime falls back on the processor if it cannot start a GPU."""
    first: str = session.get_providers()[0]
    if first == _CPU and settings.device == "gpu":
        raise ProblemError(f'device under [model] is "gpu", but ONNX Runtime can use none. {ADVICE}')
    return None if first == _CPU else first.removesuffix("ExecutionProvider")


def agree(ours: Floats, theirs: Floats) -> bool:
    return bool(np.allclose(ours, theirs, rtol=0, atol=_ROUNDING * np.nanmax(np.abs(theirs)), equal_nan=True))
