"""What a saved thing was made for, and whether it fits an exchange.

Predictions and labels are numbers by position. Within one incarnation of a cluster an exchange only grows, so a
position keeps its meaning. A restore can undo classes, shards and pins, and others can then take their places.
"""

from __future__ import annotations

import json
from dataclasses import astuple, dataclass, field, replace
from enum import Enum
from functools import lru_cache
from typing import NamedTuple

from ._exchange import Credentials, mark_of, names_an_identity
from ._frames import checksum

UNKNOWN = ""
"""In place of an origin or the name of a class. It fits any."""
NO_IDENTITY = "no identity"
"""In place of an origin. It fits any exchange that release 0.1 created, and none that a later one did."""


class Fit(Enum):
    FITS = "fits"
    NOT_YET = "not yet"
    """The exchange lacks something that the operator may add again. Keep the thing, but do not use it."""
    NEVER = "never"


class Verdict(NamedTuple):
    fit: Fit
    reason: str = ""
    """That of the refusal which an upload gets."""
    why: str = ""


_FITS = Verdict(Fit.FITS)
_OTHER_ITEMS = Verdict(Fit.NEVER, "wrong_exchange", "it was made for other items than the exchange is pinned to")
_UNCONFIRMED = Verdict(
    Fit.NOT_YET,
    "unknown_shard",
    "the operator has yet to confirm, with `logitx exchange set --confirm-repeated`, that the shard has the same items",
)


@dataclass(frozen=True)
class MadeFor:
    origin: str
    """As in `Credentials`."""
    name: str
    incarnation: int
    classes: tuple[str, ...]
    shards: int
    """It concerns no shard beyond the first so many."""
    first_shards: int
    """How many the exchange was created with."""
    manifests: tuple[tuple[int, int], ...]
    """The mark of each manifest that is known to list the items, with how many shards it lists at least."""
    lengthened_in: int = 0
    """The incarnation in which shards were last appended without a manifest."""
    unconfirmed_from: int | None = None
    """The first shard that may have taken the place of an undone one, until the operator confirms that none has."""
    kept: tuple[tuple[int, int], ...] = field(default=(), compare=False)
    """Earlier incarnations, each with how many of the present shards it had too. This is not saved."""

    @classmethod
    def of(cls, credentials: Credentials) -> MadeFor:
        """The whole exchange, as these credentials describe it."""
        x, described = credentials.exchange, credentials.description
        first_shards = x.shards - (described.get("appended", 0) - (len(x.classes) - x.first_class_count))
        listed = [(described.get("manifest"), first_shards)]
        listed += [(earlier["digest"], earlier["shards"]) for earlier in described.get("earlier_manifests", ())]
        listed += [(described.get("extended_manifest") or described.get("manifest"), x.shards)]
        manifests = tuple({mark_of(digest): shards for digest, shards in listed if digest}.items())
        doubted, lengthened_in = described.get("unconfirmed_appends", {}), described.get("lengthened_in", 0)
        kept = [(earlier["history"], earlier["shards"]) for earlier in doubted.get("kept", ())]
        if lengthened_in and len(manifests) <= 1:  # or else a later append may have come with a manifest
            kept.append((lengthened_in, x.shards))
        items = x.shards, first_shards, manifests, lengthened_in, doubted.get("from_shard"), tuple(kept)
        return cls(credentials.origin, x.name, described["history"], x.classes, *items)

    def part(self, *, classes: int | None = None, shard: int | None = None) -> MadeFor:
        """For a thing that has only the first so many classes, or only one shard."""
        return replace(self, classes=self.classes[:classes], shards=self.shards if shard is None else int(shard) + 1)

    def for_items(self, pin: int) -> MadeFor:
        """For the items of the manifest with this mark, which need not be the exchange's. 0 says nothing."""
        if pin in dict(self.manifests):
            return self
        return replace(self, manifests=((pin, self.shards),) if pin else ())

    def compare(self, now: MadeFor) -> Verdict:
        """`now` is the whole exchange as it is."""
        vaguely = UNKNOWN if names_an_identity(now.origin) else NO_IDENTITY
        if self.name != now.name or self.origin not in (UNKNOWN, vaguely, now.origin):
            return Verdict(Fit.NEVER, "wrong_exchange", f"it was made for another exchange named {self.name}")
        for own, present in zip(self.classes, now.classes, strict=False):
            if own not in (UNKNOWN, present):
                why = f"it was made for the class {own}, in whose place the exchange now has {present}"
                return Verdict(Fit.NEVER, "wrong_exchange", why)
        of_items = self._compare_items(now)
        if of_items.fit is Fit.FITS and len(self.classes) > len(now.classes):
            lacking = self.classes[len(now.classes)] or "that was appended"
            return Verdict(Fit.NOT_YET, "wrong_shape", f"the exchange lacks the class {lacking}")
        return of_items

    def _compare_items(self, now: MadeFor) -> Verdict:
        lacks_shards = Verdict(Fit.NOT_YET, "unknown_shard", f"the exchange has only {now.shards} shards")
        listing = {mark: shards for mark, shards in self.manifests if shards >= self.shards}
        is_restored = self.incarnation != now.incarnation
        if listing.keys() & dict(now.manifests):
            return _FITS
        if not listing:
            return lacks_shards if self.shards > now.shards else self._compare_unlisted_items(now)
        if not now.manifests:
            return Verdict(Fit.NOT_YET, "unpinned", "the exchange is not pinned to the manifest that it was made for")
        if not self.shares_a_manifest(now):
            return _OTHER_ITEMS
        if not is_restored:
            return _FITS if self.shards <= now.shards else lacks_shards
        return lacks_shards if max(listing.values()) > now.shards else _OTHER_ITEMS

    def _compare_unlisted_items(self, now: MadeFor) -> Verdict:
        """Nothing names the items, so only the operator knows whether an undone shard has returned with the same."""
        if now.unconfirmed_from is not None:
            certain = max(now.unconfirmed_from, dict(now.kept).get(self.incarnation, 0))
            may_have_returned = now.incarnation != self.incarnation and self.shards > certain
            return _UNCONFIRMED if may_have_returned else _FITS
        # A pin that came with an undone shard's return is no pin of the earlier items.
        may_have_returned = now.lengthened_in > self.incarnation and self.shards > self.first_shards
        return _OTHER_ITEMS if may_have_returned and now.manifests else _FITS

    def shares_a_manifest(self, other: MadeFor) -> bool:
        return not dict(self.manifests).keys().isdisjoint(dict(other.manifests))

    def following(self, now: MadeFor) -> MadeFor:
        """With the exchange's later shards and manifests, if those go on from its own items."""
        if self.part(classes=0).compare(now).fit is not Fit.FITS:
            return self
        manifests = dict(sorted([*self.manifests, *now.manifests], key=lambda manifest: manifest[1]))
        return replace(self, incarnation=now.incarnation, shards=now.shards, manifests=tuple(manifests.items()))

    def encode(self) -> bytes:
        text = json.dumps(astuple(self)[:-1], separators=(",", ":"))
        return f"{checksum(text)} {text}".encode()


@lru_cache(maxsize=256)
def decode(saved: bytes | None) -> MadeFor | None:
    """None if it is missing or damaged."""
    noted, _, text = (saved or b"").decode(errors="replace").partition(" ")
    if noted != str(checksum(text)):
        return None
    origin, name, incarnation, classes, shards, first_shards, manifests, *rest = json.loads(text)
    return MadeFor(origin, name, incarnation, tuple(classes), shards, first_shards, tuple(map(tuple, manifests)), *rest)


def fits(saved: bytes | None, now: MadeFor, *, classes: int, shard: int) -> bool:
    """Whether something about one shard, which was saved with this record, may be used."""
    made_for = decode(saved)
    if made_for is None or classes > len(now.classes):
        return False
    return made_for.part(classes=classes, shard=shard).compare(now).fit is Fit.FITS
