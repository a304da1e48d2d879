"""The backbone and its head as one ONNX file, for triage."""

from __future__ import annotations

import dataclasses
import json
from pathlib import Path

import numpy as np

from .. import _disk as disk
from .._exchange import Exchange
from .head import Head
from .models import Network
from .problems import need


def write(file: Path, backbone: Network, head: Head, exchange: Exchange) -> None:
    """It takes what the backbone takes, and gives `logits` and `probabilities` for the exchange's classes."""
    onnx = need("onnx", "onnx", f"Writing {file}")
    model = onnx.load(backbone.settings.file)
    graph, node = model.graph, onnx.helper.make_node
    features = backbone.settings.output or graph.output[0].name
    taken = {name for existing in graph.node for name in existing.output}
    logits, probabilities = (f"triage_{name}" if name in taken else name for name in ("logits", "probabilities"))
    for name, values in (("logitx_weights", head.weights[:-1]), ("logitx_bias", head.weights[-1])):
        graph.initializer.append(onnx.numpy_helper.from_array(values.astype(np.float32), name))
    graph.node.extend(
        [
            node("Cast", [features], ["logitx_floats"], to=onnx.TensorProto.FLOAT),
            node("Flatten", ["logitx_floats"], ["logitx_features"], axis=1),
            node("Gemm", ["logitx_features", "logitx_weights", "logitx_bias"], [logits]),
            node("Softmax" if exchange.single_label else "Sigmoid", [logits], [probabilities]),
        ]
    )
    del graph.output[:]
    for name in (logits, probabilities):
        graph.output.append(
            onnx.helper.make_tensor_value_info(name, onnx.TensorProto.FLOAT, [None, len(exchange.classes)])
        )
    described = {"classes": exchange.classes, "preprocess": dataclasses.asdict(backbone.preprocess)}
    onnx.helper.set_model_props(model, {key: json.dumps(value) for key, value in described.items()})
    disk.replace(file, model.SerializeToString())
    file.chmod(0o644)  # the triage program may run as another user
