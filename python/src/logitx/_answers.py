"""What the cluster says about uploads and about the site."""

from __future__ import annotations

from collections.abc import Callable, Mapping
from dataclasses import dataclass, field, fields
from typing import Any, Literal


@dataclass(frozen=True)
class Receipt:
    """An upload is saved and counted. `version` is the first version of the shard that lists it."""

    id: str
    shard: int
    version: int
    revision: int
    digest: str
    replaces: str | None = None
    """The id of an earlier receipt for this upload, which the cluster lost with its disks or by a restore."""


@dataclass(frozen=True)
class Refusal:
    """An upload will not count. The exception is `too_old`, which means that nobody can tell any more."""

    shard: int
    reason: str
    revision: int
    detail: str = ""
    next: str = ""
    numbers: Mapping[str, int] = field(default_factory=dict, hash=False)
    replaces: str | None = None
    """As in `Receipt`."""


Answer = Receipt | Refusal

SET_ASIDE = ("withdrawn", "fixed_model", "leap", "unpinned")
"""The reasons that are not final, and yet hold until somebody changes something. The last is the client's own."""


@dataclass(frozen=True)
class Fate:
    """Whether a receipt is still listed; if not, `end_version` is the first version without it."""

    id: str
    site: str
    shard: int
    version: int
    revision: int
    generation: int
    fate: Literal["live", "replaced", "expired", "withdrawn", "lost"]
    end_version: int | None = None


@dataclass(frozen=True)
class Weight:
    """The site's voice in one class, and why it is low if it is."""

    name: str
    positives: int
    """The count that the cluster uses: the declared one, lowered to the site's cap. It is 0 if the model abstains."""
    quality_weight: int
    why: str
    """Plain advice, or nothing. A site is never told its loss, which would give the validation labels away."""


@dataclass(frozen=True)
class Mute:
    """A class in which the site's uploads do not count."""

    name: str
    by: Literal["operator", "audit"]
    until_generation: int | None = None
    """The first generation in which new uploads count again. An operator's mute has none."""


@dataclass(frozen=True)
class Standing:
    """What the cluster knows of the site. `weights` are those of its newest model, one for each class."""

    name: str
    kind: str
    region: str
    withdrawn: bool
    highest_revision: int
    model_generation: int
    receipts: int
    generation: int
    oldest_accepted: int
    weights: tuple[Weight, ...]
    used_bytes: int
    """What the cluster keeps of this site. Once that reaches `quota_bytes`, new uploads wait in the spool."""
    quota_bytes: int
    lost_receipts: int = 0
    """How many of its receipts the cluster has ever declared lost, because no node had the content."""
    warnings: tuple[str, ...] = ()
    """What seems wrong with the site's predictions, and what to check. The operator sees these too."""
    validation_set: str | None = None
    """The name of the exchange's present validation set, if it has one."""
    scored_revision: int | None = None
    """The model whose score the newest model has: its own revision, an earlier one that it inherits from, or none."""
    scores_left: int = 0
    """How many more of the site's models can be scored in this generation."""
    mutes: tuple[Mute, ...] = ()
    """Each of them is also among the `warnings`."""


@dataclass(frozen=True)
class Progress:
    """How far a transfer has come, in shards."""

    what: Literal["uploads", "labels"]
    done: int
    total: int


OnProgress = Callable[[Progress], None]


def known_fields(cls: type[Any], body: Mapping[str, Any]) -> dict[str, Any]:
    """Leaves out what a later release of the cluster may have added."""
    return {f.name: body[f.name] for f in fields(cls) if f.name in body}


def parse_standing(body: Mapping[str, Any]) -> Standing:
    weights = tuple(
        Weight(w["class"], w["positives"], w["quality_weight"], w.get("why", "")) for w in body["weights"] or ()
    )
    warnings = tuple(body.get("warnings") or ())
    mutes = tuple(Mute(m["class"], m["by"], m.get("until_generation")) for m in body.get("mutes") or ())
    return Standing(**{**known_fields(Standing, body), "weights": weights, "warnings": warnings, "mutes": mutes})


def waits_for_appending(refusal: Mapping[str, Any], incarnations: int = 0) -> bool:
    """A client sends only what fits. So after a restore these are not final, though a node of release 0.2 says so."""
    is_beyond = refusal.get("reason") in ("wrong_shape", "unknown_shard", "too_large")
    return is_beyond and (incarnations > 1 or not refusal.get("final"))
