"""Lets an exported model normalise an item that triage software has passed to it unnormalised.

Software that follows the metadata gets what it always did. So the model has to tell the two apart, by the item alone:

- To standardise an item twice changes nothing, so that step is simply repeated.
- An image is read as 0..1, and normalised ones reach beyond that. This is relied on only if the site's items bear it
  out. A normalised grey image is also known by its channels, however little contrast it has.

journal/scoring-a-patient.md has the other designs.
"""

from __future__ import annotations

import dataclasses
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np

from .._values import Doubles
from . import items
from .models import Network
from .problems import UnreadableError, need
from .settings import Preprocess

STATED = "normalises"
"""The key of the metadata that says how: by `RANGE`, or by `REPEATING`."""
RANGE, REPEATING = "images within 0..1", "every item"
NORMALISED = "logitx_normalised"
_ROUNDING = 0.003
"""It allows for half precision."""
_FAR = 0.1
_AXES_AS_INPUT = 18
"""From this opset on, a reduction takes its axes as an input."""


def without(preprocess: Preprocess) -> Preprocess:
    return dataclasses.replace(preprocess, standardise=False, scale=1.0, mean=(0.0,), std=(1.0,))


def for_trial(preprocess: Preprocess) -> Preprocess:
    """Gives items that the model has yet to normalise.

    Some files, such as dim ones, are read only if they are standardised. Those get another gain and offset instead.
    """
    if preprocess.standardise:
        return dataclasses.replace(preprocess, scale=0.125, mean=(-0.5,), std=(1.0,))
    return without(preprocess)


def way_for(backbone: Network, paths: Sequence[Path]) -> str | None:
    """It is None if there is nothing to omit, or if items such as these would not show it."""
    if backbone.is_quantised:  # the model's own steps would round in another way, and 8 bits magnify that
        return None
    steps = backbone.preprocess
    factor, shift = _line(steps)
    if steps.standardise:
        return REPEATING if len(factor) == 1 and factor[0] > 0 else None
    if ((factor == 1) & (shift == 0)).all() or not all(map(items.is_image, paths)):
        return None
    for path in items.sample(paths):
        try:
            plain = items.load(path, dataclasses.replace(without(backbone.preprocess_for(path)), channels_last=False))
        except UnreadableError:
            continue  # it has changed since its features were saved, and the trial reports that
        normalised = plain * factor[:, None, None] + shift[:, None, None]
        is_far = normalised.min() < -_FAR or normalised.max() > 1 + _FAR
        if not is_far and not (_marks_grey(factor, shift) and not np.ptp(plain, axis=0).any()):
            return None
    return RANGE


def _line(steps: Preprocess) -> tuple[Doubles, Doubles]:
    """A value becomes `value * factor + shift`. They have one number, unless the channels differ."""
    mean, std = np.broadcast_arrays(np.array(steps.mean, float), np.array(steps.std, float))
    channels = len(mean) if np.ptp(mean) or np.ptp(std) else 1
    return steps.scale / std[:channels], -mean[:channels] / std[:channels]


def _marks_grey(factor: Doubles, shift: Doubles) -> bool:
    """Whether no unnormalised grey could pass for a normalised one."""
    undone = (np.linspace(0, 1, 256)[:, None] - shift) / factor
    return bool(np.ptp(undone, axis=1).min() > 4 * _ROUNDING)


def prepend(model: Any, steps: Preprocess, way: str) -> bool:
    """Adds nodes that make `NORMALISED` of the model's input. Returns False if its shape does not allow that."""
    onnx = need("onnx", "onnx", "Writing the triage model")
    graph = model.graph
    weights = {tensor.name for tensor in graph.initializer}
    given = next(one for one in graph.input if one.name not in weights)
    rank, (factor, shift) = len(given.type.tensor_type.shape.dim), _line(steps)
    if rank < 2 or (len(factor) > 1 and rank != 4):
        return False
    opset = max(one.version for one in model.opset_import if one.domain in ("", "ai.onnx"))
    nodes: list[Any] = []

    def constant(values: Any, kind: type = np.float32) -> str:
        name = f"logitx_constant_{len(graph.initializer)}"
        graph.initializer.append(onnx.numpy_helper.from_array(np.array(values, kind), name))
        return name

    def op(kind: str, *inputs: str, **attributes: Any) -> str:
        nodes.append(onnx.helper.make_node(kind, inputs, [name := f"logitx_step_{len(nodes)}"], **attributes))
        return name

    def reduced(kind: str, of: str, axes: Sequence[int] = range(1, rank)) -> str:
        if opset >= _AXES_AS_INPUT:
            return op(kind, of, constant(axes, np.int64))
        return op(kind, of, axes=list(axes))

    def holds(comparison: str, value: str, bound: float) -> str:
        return op("Cast", op(comparison, value, constant(bound)), to=onnx.TensorProto.FLOAT)

    channel = rank - 1 if steps.channels_last else 1
    shape = [len(factor) if axis == channel else 1 for axis in range(rank)]
    times, plus = constant(factor.reshape(shape)), constant(shift.reshape(shape))
    x = op("Cast", given.name, to=onnx.TensorProto.FLOAT)
    if way == REPEATING:
        centred = op("Sub", x, reduced("ReduceMean", x))
        variance = reduced("ReduceMean", op("Mul", centred, centred))
        standard = op("Div", centred, op("Sqrt", op("Add", variance, constant(1e-12))))
        result = op("Add", op("Mul", standard, times), plus)
    else:
        low, high = reduced("ReduceMin", x), reduced("ReduceMax", x)
        is_plain = op("Mul", holds("Greater", low, -_ROUNDING), holds("Less", high, 1 + _ROUNDING))
        if _marks_grey(factor, shift):
            undone = op("Div", op("Sub", x, plus), times)
            colour = op("Sub", reduced("ReduceMax", undone, [channel]), reduced("ReduceMin", undone, [channel]))
            is_plain = op("Mul", is_plain, holds("Greater", reduced("ReduceMax", colour), _ROUNDING))
        change = op("Sub", op("Add", op("Mul", x, times), plus), x)
        result = op("Add", x, op("Mul", is_plain, change))
    nodes.append(onnx.helper.make_node("Cast", [result], [NORMALISED], to=given.type.tensor_type.elem_type))
    _rename_inputs(graph, {given.name: NORMALISED})
    for place, node in enumerate(nodes):
        graph.node.insert(place, node)
    return True


def _rename_inputs(graph: Any, renamed: dict[str, str]) -> None:
    for node in graph.node:
        node.input[:] = [renamed.get(name, name) for name in node.input]
        for attribute in node.attribute:
            for branch in (attribute.g, *attribute.graphs):
                _rename_inputs(branch, renamed)
