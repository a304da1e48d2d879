"""The thresholds at which a triage model flags a patient. The coordinator takes them from the validation set.

They lie beside the kept models, in a file for each model's weights. So no model is ever used with another's.
The model's response is in a second file, which is named for those very thresholds and is written first.
"""

from __future__ import annotations

import json
import math
from collections.abc import Collection, Mapping, Sequence
from contextlib import suppress
from dataclasses import asdict, dataclass
from pathlib import Path
from typing import Any

from .. import _disk as disk
from .._values import FINE, Values
from .models import fingerprint
from .problems import count
from .response import agree
from .settings import ExchangeSettings

_RISK = 0.05
"""That of the coordinator's thresholds."""


@dataclass(frozen=True)
class Threshold:
    """That of one class."""

    value: int | None
    """The least that is flagged, in eighths of a logit. It is None if there is no flag."""
    cases: int
    may_miss: int
    flagged_share: float | None
    """Of all the validation items."""

    @property
    def probability(self) -> float | None:
        return None if self.value is None else 1 / (1 + math.exp(-(self.value - 0.5) * FINE))

    def sensitivities(self) -> list[float]:
        """What new cases like the validation set's can expect: the 5%, 50% and 95% points."""
        return [_sensitivity_with(chance, self.may_miss, self.cases) for chance in (_RISK, 0.5, 1 - _RISK)]


@dataclass(frozen=True)
class Thresholds:
    sensitivity_percent: int
    """It is 0 if the operator has set none."""
    validation_set: str
    classes: dict[str, Threshold]
    response: list[float] | None = None
    """That of the exported file when it was scored. Release 0.4 noted none."""

    def hold_for(self, response: Sequence[float]) -> bool:
        return self.response is None or agree(self.response, response, FINE / 2)

    @classmethod
    def of(cls, answer: Mapping[str, Any], validation_set: str, classes: Sequence[str], values: Values) -> Thresholds:
        """`answer` is the coordinator's to these values, which are classes x items."""
        found = {}
        for name, given, row in zip(classes, answer.get("thresholds", ()), values, strict=False):
            share = None if given["value"] is None else float((row >= given["value"]).mean())
            found[name] = Threshold(given["value"], given["cases"], given["may_miss"], share)
        return cls(answer.get("sensitivity_percent", 0), validation_set, found)

    def why_none(self, name: str) -> str:
        """A clause, which is empty if the class has a threshold."""
        if not self.sensitivity_percent:
            return "the operator has set no sensitivity"
        if name not in self.classes:
            return "the exchange lacked that class when the model was scored"
        needed = math.ceil(math.log(_RISK) / math.log(self.sensitivity_percent / 100))
        if (own := self.classes[name]).cases < needed:
            return f"the validation set has {count(own.cases, 'case')}, and {self.sensitivity_percent}% takes {needed}"
        return "" if own.value is not None else "the model does not know it"

    def described(self) -> dict[str, Any]:
        classes = {
            name: {"cases": own.cases, "why_none": self.why_none(name)}
            if own.value is None
            else {
                "cases": own.cases,
                "probability": own.probability,
                "flagged_share": own.flagged_share,
                **dict(zip(("least_sensitivity", "sensitivity", "most_sensitivity"), own.sensitivities(), strict=True)),
            }
            for name, own in self.classes.items()
        }
        return {
            "sensitivity_percent": self.sensitivity_percent,
            "validation_set": self.validation_set,
            "classes": classes,
        }


def _sensitivity_with(chance: float, misses: int, cases: int) -> float:
    """The one that has this chance of missing so few of the cases."""
    ways = [math.lgamma(cases + 1) - math.lgamma(k + 1) - math.lgamma(cases - k + 1) for k in range(misses + 1)]
    low, high = 0.0, 1.0
    for _ in range(20):
        s = (low + high) / 2
        total = sum(math.exp(log + k * math.log1p(-s) + (cases - k) * math.log(s)) for k, log in enumerate(ways))
        low, high = (s, high) if total < chance else (low, s)
    return round(low, 4)


def load(folder: Path, weights: str) -> Thresholds | None:
    """Damaged ones count as missing, and are asked for again."""
    try:
        saved = json.loads(_file(folder, weights).read_bytes())
        if (checksum := saved.pop("checksum")) != fingerprint(weights, json.dumps(saved)):
            return None
        with suppress(FileNotFoundError):
            noted = json.loads(_response_file(folder, weights, checksum).read_bytes())
            if noted["checksum"] != fingerprint(checksum, json.dumps(noted["response"])):
                return None
            saved["response"] = noted["response"]
        return Thresholds(**saved | {"classes": {name: Threshold(**own) for name, own in saved["classes"].items()}})
    except (FileNotFoundError, ValueError, TypeError, KeyError, AttributeError):
        return None


def in_force(settings: ExchangeSettings, weights: str) -> Thresholds | None:
    """Release 0.4 took those of a site with the small copy from the shrunken items."""
    given = load(settings.learner.in_use.models_folder, weights) if settings.learner else None
    return None if given and given.response is None and settings.is_small else given


def has_flags(settings: ExchangeSettings, weights: str) -> bool:
    given = in_force(settings, weights)
    return given is not None and any(own.value is not None for own in given.classes.values())


def save(folder: Path, weights: str, thresholds: Thresholds) -> None:
    if load(folder, weights) != thresholds:
        saved = asdict(thresholds)
        response = saved.pop("response")
        checksum = fingerprint(weights, json.dumps(saved))
        beside = _response_file(folder, weights, checksum)
        _write(beside, {"response": response, "checksum": fingerprint(checksum, json.dumps(response))})
        _write(_file(folder, weights), saved | {"checksum": checksum})
        for file in _responses(folder, weights) - {beside}:
            file.unlink()


def _write(file: Path, content: Mapping[str, Any]) -> None:
    disk.replace(file, json.dumps(content).encode(), lambda unfinished: unfinished.chmod(0o644))


def delete(folder: Path, weights: str) -> None:
    for file in (_file(folder, weights), *_responses(folder, weights)):
        file.unlink(missing_ok=True)


def delete_all_but(folder: Path, weights: Collection[str]) -> None:
    kept = {file for one in weights for file in (_file(folder, one), *_responses(folder, one))}
    for file in (*folder.glob("thresholds-*"), *folder.glob("response-*")):
        if file not in kept:
            file.unlink()


def _responses(folder: Path, weights: str) -> set[Path]:
    return {*folder.glob(_response_file(folder, weights, "*").name)}


def _response_file(folder: Path, weights: str, checksum: str) -> Path:
    return folder / f"response-{weights}-{checksum}.json"


def _file(folder: Path, weights: str) -> Path:
    return folder / f"thresholds-{weights}.json"
