"""Synthetic triage tasks: multi-label, with real prevalences and skewed sites.

These numbers were fixed before any model was trained on them. Tune the learners, never this file.
"""

from __future__ import annotations

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

Array = NDArray[np.float32]

# Percent of cases, as in NIH ChestX-ray14 and in PTB-XL's superclasses.
PREVALENCES = {
    "xray": {
        "infiltration": 17.7, "effusion": 11.9, "atelectasis": 10.3, "nodule": 5.6, "mass": 5.2,
        "pneumothorax": 4.7, "consolidation": 4.2, "thickening": 3.0, "cardiomegaly": 2.5,
        "emphysema": 2.2, "edema": 2.1, "fibrosis": 1.5, "pneumonia": 1.3, "hernia": 0.2,
    },
    "ecg": {"normal": 43.6, "infarction": 25.0, "st-t": 24.0, "conduction": 22.4, "hypertrophy": 12.1},
}  # fmt: skip

FEATURES = 32
VALIDATION_ITEMS = 2000
HOSPITAL_CASES = 4000
CLINIC_CASES = 250

_TRAITS = 12  # what a patient is like; models see only noisy features of these
_SIGNS = 24  # nonlinear functions of the traits, which the findings share
_FEATURE_NOISE = 0.2
_LOGIT_SPREAD = 1.8
_DRIFT = 0.6  # the correlation of a finding's causes before and after the drift


def sigmoid(z: Array) -> Array:
    return np.asarray(1 / (1 + np.exp(-np.clip(z, -30, 30))), np.float32)


@dataclass(frozen=True)
class Cases:
    """Labelled cases. `labels[era]` is items by classes: era 0 is before the drift, era 1 after."""

    features: Array
    labels: Array
    seen: NDArray[np.bool_]  # the classes that this site diagnoses at all


class Task:
    """One population of patients, all of it derived from the name and the seed."""

    def __init__(self, name: str, seed: int) -> None:
        self.classes = list(PREVALENCES[name])
        self._seed = [seed, len(self.classes)]
        rng = self._rng(0)
        self._to_features = rng.normal(size=(_TRAITS, FEATURES)) / _TRAITS**0.5
        self._to_signs = rng.normal(size=(_TRAITS, _SIGNS)) / _TRAITS**0.5
        before, other = rng.normal(size=(2, _SIGNS, len(self.classes)))
        self._causes = np.stack([before, _DRIFT * before + (1 - _DRIFT**2) ** 0.5 * other])

        signs = self._signs(rng.normal(size=(20_000, _TRAITS)))
        self._causes *= _LOGIT_SPREAD / (signs @ self._causes).std(axis=1, keepdims=True)
        self._bias = _bias_for(signs @ self._causes, np.array(list(PREVALENCES[name].values())) / 100)

        # A test set of every class's first 200 positives and 2,000 cases of any kind: rare classes are
        # scored as precisely as common ones, at a twentieth of the cost of drawing that many by chance.
        features, labels = self._draw(self._rng(1), 120_000)
        self._tests = []
        for era in labels:
            positives = [np.flatnonzero(column)[:200] for column in era.T]
            rows = np.concatenate([*positives, np.arange(len(era) - 2000, len(era))])
            ends = np.cumsum([len(p) for p in positives])
            self._tests.append((features[rows], ends, era[-2000:] == 0))
        self.validation = Cases(*self._draw(self._rng(2), VALIDATION_ITEMS), np.ones(len(self.classes), bool))

    def shard(self, shard: int, items: int) -> Cases:
        """Reference items. No site or student is shown their labels."""
        return Cases(*self._draw(self._rng(3, shard), items), self.validation.seen)

    def hospital(self, number: int) -> Cases:
        rng = self._rng(4, number)
        return Cases(*self._draw(rng, HOSPITAL_CASES, shift=0.2), self.validation.seen)

    def clinic(self, number: int) -> Cases:
        """Few cases from a shifted population; 5-30% of findings are missed, and a quarter of the classes all."""
        rng = self._rng(5, number)
        features, labels = self._draw(rng, int(CLINIC_CASES * rng.lognormal(-0.08, 0.4)), shift=0.5)
        seen = rng.permutation(len(self.classes)) >= len(self.classes) // 4
        noticed = rng.random(labels.shape[1:]) > rng.uniform(0.05, 0.3)
        return Cases(features, labels * noticed * seen, seen)

    def test_features(self, era: int) -> Array:
        return np.asarray(self._tests[era][0])

    def test_auroc(self, logits: Array, era: int) -> list[float]:
        """The AUROC of each class, given a model's logits for `test_features(era)`."""
        _, ends, negative = self._tests[era]
        return [
            auroc(logits[start:end, c], logits[ends[-1] :, c][negative[:, c]])
            for c, (start, end) in enumerate(zip([0, *ends[:-1]], ends, strict=True))
        ]

    def _rng(self, *stream: int) -> np.random.Generator:
        return np.random.default_rng([*self._seed, *stream])

    def _signs(self, traits: NDArray[np.float64]) -> NDArray[np.float64]:
        return np.asarray(np.maximum(traits @ self._to_signs, 0))

    def _draw(self, rng: np.random.Generator, count: int, shift: float = 0) -> tuple[Array, Array]:
        traits = rng.normal(size=(count, _TRAITS)) + shift * rng.normal(size=_TRAITS)
        features = traits @ self._to_features + _FEATURE_NOISE * rng.normal(size=(count, FEATURES))
        labels = rng.random((count, len(self.classes))) < sigmoid(self._signs(traits) @ self._causes + self._bias)
        return features.astype(np.float32), labels.astype(np.float32)


def auroc(positives: NDArray[np.floating], negatives: NDArray[np.floating]) -> float:
    """The chance that a positive case scores above a negative one; a tie counts half."""
    ranked = np.sort(negatives)
    below = np.searchsorted(ranked, positives, "left") + np.searchsorted(ranked, positives, "right")
    return float(below.mean() / (2 * len(ranked)))


def macro_auroc(scores: NDArray[np.floating], labels: NDArray[np.number]) -> float:
    """The mean AUROC of the classes that have both kinds of case."""
    columns = zip(scores.T, labels.T > 0, strict=True)
    return float(np.mean([auroc(s[y], s[~y]) for s, y in columns if 0 < y.sum() < len(y)]))


def _bias_for(logits: Array, prevalence: NDArray[np.float64]) -> NDArray[np.float64]:
    bias = -logits.mean(axis=1, keepdims=True).astype(np.float64)
    for step in 8 / 2 ** np.arange(12):
        bias += np.where(sigmoid(logits + bias).mean(axis=1, keepdims=True) < prevalence, step, -step)
    return np.asarray(bias)
