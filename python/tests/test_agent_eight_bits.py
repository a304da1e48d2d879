"""A backbone that computes in 8 bits magnifies every difference of rounding, so all paths must round alike."""

from __future__ import annotations

from pathlib import Path
from types import SimpleNamespace
from typing import Any

import numpy as np
import onnx
import pytest
from onnxruntime import quantization

import logitx
from lab import files
from logitx._agent import export, items, models
from logitx._agent.head import Head
from logitx._agent.settings import ModelSettings, Preprocess

EXCHANGE = logitx.Exchange("x", ("a", "b"), 1, 1)


def backbone_of_8_bits(folder: Path, steps: Preprocess) -> tuple[models.Network, list[Path], Head]:
    rng, layers = np.random.default_rng(0), list[Any]()
    paths = [files.write_png(folder / f"{n}.png", rng.random((32, 32))) for n in range(8)]
    for channels in (1, 64, 64, 64):
        weights = rng.normal(0, (4.5 * channels) ** -0.5, (64, channels, 3, 3))
        layers += [("Conv", [weights], {"pads": [1] * 4}), ("Relu", [], {})]
    files.write_network(folder / "float.onnx", (1, 32, 32), *layers, ("GlobalAveragePool", [], {}))
    inputs = ({"items": items.load(path, steps)[None]} for path in paths)
    reader = SimpleNamespace(get_next=lambda: next(inputs, None))
    quantization.quantize_static(folder / "float.onnx", folder / "backbone.onnx", reader, per_channel=True)
    backbone = models.load(ModelSettings(folder, folder / "backbone.onnx", None), steps, 2)
    return backbone, paths, Head(rng.normal(size=(65, 2)))


def arithmetic_of(network: Any) -> tuple[int, str]:
    options = network._session.get_session_options()
    return options.intra_op_num_threads, options.get_session_config_entry("session.x64quantprecision")


@pytest.mark.parametrize("steps", [Preprocess(), Preprocess(standardise=True), Preprocess(mean=(0.4,), std=(0.3,))])
def test_a_triage_model_computes_as_its_features_were_computed(tmp_path: Path, steps: Preprocess) -> None:
    backbone, paths, head = backbone_of_8_bits(tmp_path, steps)
    (file := tmp_path / "triage.onnx").write_bytes(export.joined(backbone, head, EXCHANGE, {}, paths))
    network, stated = export.opened(file, 2)
    assert arithmetic_of(network) == arithmetic_of(backbone) == (1, "1")
    assert "normalises" not in stated
    wanted = head.logits(np.array(backbone.run(paths)))
    assert export.Triage(file, EXCHANGE, 2).logits(paths) == pytest.approx(wanted, abs=1e-4)


def test_nothing_that_may_have_saturated_is_mixed_with_exact_products(tmp_path: Path) -> None:
    backbone, paths, head = backbone_of_8_bits(tmp_path, Preprocess())
    for name, is_changed in (("backbone.onnx", True), ("float.onnx", False)):
        settings = ModelSettings(tmp_path, tmp_path / name, None)
        now, before = models.load(settings, Preprocess(), 1), models.Network(settings, Preprocess(), 1)
        assert (now.key != before.key) == (now.identity != before.identity) == is_changed
    model = onnx.load_from_string(export.joined(backbone, head, EXCHANGE, {}, paths))
    onnx.helper.set_model_props(model, {p.key: p.value for p in model.metadata_props if p.key != "session_options"})
    onnx.save(model, tmp_path / "of-0.4.onnx")
    assert arithmetic_of(export.opened(tmp_path / "of-0.4.onnx", 2)[0]) == (1, "0")
