"""Holds the settings against what an ONNX file states of itself. The file may have been replaced since `init`."""

from __future__ import annotations

import json
import re
from collections.abc import Mapping, Sequence
from typing import Any, TypeGuard

import numpy as np

from .leads import OR, differ
from .problems import ProblemError
from .settings import ModelSettings, Preprocess
from .sheet import fold

_NUMBERS = ("rate_hz", "size", "standardise", "scale", "mean", "std")
_STEPS = ("fit", "standardise", "scale", "mean", "std")
"""Those that are skipped unless they are set."""
_LAYOUT = ("channels", "channels_last")
_MINUS = re.compile(r"^\W*[-\u2212\u2013!~\u00ac]|[-\u2212\u2013]\W*$|[\s(]-ve\b")
_DENIAL = re.compile(rf"{_MINUS.pattern}|\b(?:no[nt]?|without|neg|negative|absent|free)\b", re.IGNORECASE)


def check(metadata: Mapping[str, str], model: ModelSettings, preprocess: Preprocess) -> None:
    """Other tools use these keys too, so whatever is not in the form that `init` copies is ignored."""

    def refuse(table: str, key: str, value: object) -> ProblemError:
        return ProblemError(
            f"{model.file} states {key} = {json.dumps(value):.400}, which is not what the settings say. Correct {key} "
            f"under [{table}]. If the file is wrong, ask its author for one with the right metadata."
        )

    classes, steps = _parsed(metadata, "classes"), _parsed(metadata, "preprocess")
    if _are_names(classes) and len(classes) == len(model.classes) and _is_reordered(classes, model.classes):
        raise refuse("model", "classes", classes)
    if not isinstance(steps, dict):
        return
    leads, fit = steps.get("leads"), steps.get("fit")
    if _are_names(leads) and differ(leads, preprocess.leads or ()):
        raise refuse("preprocess", "leads", leads)
    if fit in ("stretch", "crop", "pad") and fit != preprocess.fit:
        raise refuse("preprocess", "fit", fit)
    # `bits` is not compared, since it is of the site's scanner. Channels that nothing has set are each file's own.
    for key in (*_NUMBERS, *(key for key in _LAYOUT if getattr(preprocess, key) is not None)):
        if _numbers_differ(steps.get(key), getattr(preprocess, key)):
            raise refuse("preprocess", key, steps[key])


def differing_step(theirs: Mapping[str, Any], ours: Mapping[str, Any]) -> str | None:
    """The first in which two whole preprocessings differ. A lead may have further names, for a site's own records."""
    for key in {**ours, **theirs}:
        their, our = theirs.get(key), ours.get(key)
        if their is None or our is None or isinstance(our, str):
            is_same = their == our
        elif key == "leads":
            is_same = [fold(name.partition(OR)[0]) for name in their] == [fold(name.partition(OR)[0]) for name in our]
            is_same = is_same and not differ(their, our)
        else:
            is_same = not _numbers_differ(their, our)
        if not is_same:
            return key
    return None


def check_names(metadata: Mapping[str, str], model: ModelSettings, known: Sequence[str], last: dict[str, str]) -> None:
    """A name other than the settings' passes for a spelling of it, unless it is a `known` class or is not the last one.

    `last` has what earlier files called each of the settings' classes, and is brought up to date.
    """
    classes = _parsed(metadata, "classes")
    if not _are_names(classes) or len(classes) != len(model.outputs):
        return
    names = {our: their for our, their in zip(model.outputs, classes, strict=True) if our}
    for our, their in names.items() if tuple(classes) != model.stated_classes else ():
        is_denial = _denies(their, our)
        if their == our or (fold(their) == fold(our) and their not in known and not is_denial):
            continue
        if is_denial or fold(their) in map(fold, known) or fold(their) != fold(last.get(our, their)):
            raise ProblemError(
                f"{model.file} states that one of its outputs is {their!r:.80}, and the settings take that for {our}. "
                'Correct classes under [model], with "" for an output that is no class of the exchange. Only if both '
                f"names mean the same, add this line there: stated_classes = {json.dumps(classes):.2000}"
            )
    last.update(names)


def check_dropped_steps(
    metadata: Mapping[str, str], model: ModelSettings, preprocess: Preprocess, last: list[str]
) -> None:
    """A step that the last file stated, and this one leaves out, is no longer wanted. Any other is the site's own.

    `last` has those that the last file stated, and is brought up to date.
    """
    steps, plain = _parsed(metadata, "preprocess"), Preprocess()
    if not isinstance(steps, dict):
        return
    for key in _STEPS:
        if key in last and steps.get(key) is None and np.any(np.array(getattr(preprocess, key)) != getattr(plain, key)):
            raise ProblemError(
                f"{model.file} no longer states {key} among its steps, as the model before it did. Remove {key} under "
                "[preprocess]. If the model still needs that step, ask its author for one with the right metadata."
            )
    last[:] = [key for key in _STEPS if steps.get(key) is not None]


def _parsed(metadata: Mapping[str, str], key: str) -> Any:
    try:
        return json.loads(metadata.get(key, "null"))
    except (ValueError, RecursionError):
        return None


def _are_names(value: Any) -> TypeGuard[list[str]]:
    return isinstance(value, list) and bool(value) and all(isinstance(name, str) for name in value)


def _is_reordered(stated: Sequence[str], settings: Sequence[str]) -> bool:
    """A site may have had to spell the names otherwise, so only a name that both have can show another order."""
    return any(
        fold(their) != fold(our) and any(fold(their) == fold(name) and not _denies(their, name) for name in settings)
        for their, our in zip(stated, settings, strict=True)
    )


def _denies(name: str, finding: str) -> bool:
    """As "nodule-" and "no nodule" do."""
    denials, own = (len(_DENIAL.findall(re.sub(r"_|(?<=[a-z])(?=[A-Z])", " ", text))) for text in (name, finding))
    return fold(finding) in fold(name) and denials > own and _letters(name) != _letters(finding)


def _letters(name: str) -> tuple[str, bool]:
    return fold(name), bool(_MINUS.search(name))


def _numbers_differ(stated: Any, setting: Any) -> bool:
    """One number stands for the same in every channel, or on both sides."""
    numbers = stated if isinstance(stated, list) else [stated]
    if not numbers or not all(isinstance(number, int | float) for number in numbers):
        return False
    try:
        return setting is None or not np.allclose(np.array(numbers, float), np.array(setting, float), rtol=1e-3)
    except (ValueError, OverflowError):
        return True
