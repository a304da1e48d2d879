"""An exchange's description, and the credentials file that carries it."""

from __future__ import annotations

import hashlib
import json
import operator
import re
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any, SupportsIndex

from ._errors import BadInputError, CredentialsError

FORMAT = 1
INITIAL_VALIDATION_SET = "initial"
"""The name of the validation set that an exchange is created with."""


def mark_of(digits: str | None) -> int:
    """An exchange's identity or a manifest's digest as the number that uploads name it by. 0 says nothing."""
    return int(digits[:12], 16) if digits else 0


def origin_of(identity: int) -> str:
    """It is empty for an exchange that has no identity."""
    return f"exchange {identity:012x}" if identity else ""


def names_an_identity(origin: str) -> bool:
    return origin.startswith("exchange ")


class Shard(int):
    """A shard's number, which also knows its rows of the reference set."""

    rows: slice

    @property
    def number(self) -> int:
        return int(self)


@dataclass(frozen=True)
class Exchange:
    """One task: its classes and the size of its reference set."""

    name: str
    classes: tuple[str, ...]
    shards: int
    items_per_shard: int
    single_label: bool = False
    validation_items: int = 0
    validation_set: str = INITIAL_VALIDATION_SET
    """This name and the number of items are as they were at enrolment. The operator may have replaced the set since."""
    earlier_class_counts: tuple[int, ...] = ()
    """How many classes it had before each time that the operator appended some."""

    @property
    def first_class_count(self) -> int:
        """How many classes it was created with."""
        return min(self.earlier_class_counts, default=len(self.classes))

    def shard(self, number: SupportsIndex) -> Shard:
        """The shard of this number, if the exchange has one."""
        try:
            shard = Shard(operator.index(number))
        except TypeError:
            raise BadInputError(f"a shard is an assignment or a whole number, not {number!r}") from None
        if not 0 <= shard < self.shards:
            raise BadInputError(f"there is no shard {shard}: {self.name} has shards 0 to {self.shards - 1}")
        shard.rows = slice(shard * self.items_per_shard, (shard + 1) * self.items_per_shard)
        return shard


@dataclass(frozen=True)
class Credentials:
    role: str
    name: str
    addresses: tuple[str, ...]
    ca: str
    token: str = field(repr=False)
    exchange: Exchange
    clock: dict[str, Any]
    """The exchange's generation, with its proof, and its incarnation at enrolment."""
    identity: int
    """Differs between exchanges of one name, and survives a restore. It is 0 for one that was created at level 0."""
    manifest: str | None
    """The reference set's digest, if the exchange was pinned by then."""
    description: dict[str, Any]
    """The whole of the exchange's description, as it was last known."""

    @property
    def authority(self) -> str:
        return hashlib.sha256(self.ca.encode()).hexdigest()

    @property
    def cluster(self) -> str:
        """Tells one cluster from another that has an exchange of the same name.

        Credentials that leave trust to the system name no authority, so any new token may be another cluster's.
        """
        return self.authority if self.ca else hashlib.sha256(f"cluster of {self.token}".encode()).hexdigest()

    @property
    def origin(self) -> str:
        """Tells this exchange from any other of its name, as well as these credentials can."""
        return origin_of(self.identity) or self.cluster

    @classmethod
    def load(cls, path: Path) -> Credentials:
        try:
            file = json.loads(path.read_bytes())
            if file["format"] != FORMAT:
                raise CredentialsError(f"{path} has format {file['format']}; this release reads format {FORMAT}")
            if not file.get("exchange"):
                raise CredentialsError(f"{path} names no exchange; use a file from `logitx site add` or `reader add`")
            if not file["addresses"] or not all(a.startswith("https://") for a in file["addresses"]):
                raise CredentialsError(f"{path} must list the nodes' addresses, each starting with https://")
            if not re.fullmatch(r"[!-~]+", file["token"]):  # httpx would refuse it, and quote it
                raise CredentialsError(f"the token in {path} has a space or another character that no token has")
            x = file["exchange"]
            exchange = Exchange(
                x["name"],
                tuple(x["classes"]),
                x["shards"],
                x["items_per_shard"],
                x["single_label"],
                x["validation_items"],
                x.get("validation_set", INITIAL_VALIDATION_SET),
                tuple(x.get("earlier_class_counts", ())),
            )
            clock = {key: x[key] for key in ("generation", "history")}
            clock |= {"generation_proof": x["generation_proof"]} if "generation_proof" in x else {}
            return cls(
                file["role"],
                file["name"],
                tuple(file["addresses"]),
                file["ca"],
                file["token"],
                exchange,
                clock,
                mark_of(x.get("identity")),
                x.get("manifest"),
                x,
            )
        except (OSError, ValueError, KeyError, TypeError, AttributeError) as error:
            why = f"it lacks {error}" if isinstance(error, KeyError) else str(error)
            # The cause is left out, since it may hold the whole file.
            raise CredentialsError(f"cannot read credentials from {path}: {why}") from None
