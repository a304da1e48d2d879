"""A signal that stops the agent."""

from pathlib import Path

import pytest

from logitx._agent.problems import need


@pytest.mark.parametrize("stop", [SystemExit, KeyboardInterrupt])
def test_a_stop_during_an_import_is_not_taken_for_a_missing_package(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, stop: type[BaseException]
) -> None:
    (tmp_path / "extension.py").write_text(f"raise ImportError('initialization failed') from {stop.__name__}()")
    monkeypatch.syspath_prepend(tmp_path)
    with pytest.raises(stop):
        need("extension", "onnx", "A model")
