"""Following an exchange to which the operator appends classes and shards. The credentials file stays as it is."""

from __future__ import annotations

import dataclasses
import functools
import json
from collections.abc import Callable, Iterator, Mapping
from pathlib import Path
from typing import TYPE_CHECKING, Any, Concatenate, ParamSpec, TypeVar

import numpy as np

from . import _disk as disk
from ._errors import BadInputError, BadValuesError, ManifestError
from ._exchange import Credentials, Exchange
from ._frames import checksum
from ._made_for import MadeFor
from ._migration.databases import earlier_descriptions
from ._values import Layout, names_of, positives_codes

if TYPE_CHECKING:
    from ._reader import Reader

P = ParamSpec("P")
T = TypeVar("T")
Client = TypeVar("Client", bound="Reader")

_FILE = "description.json"


def appended(clock: Mapping[str, Any]) -> int:
    """How many classes and shards have been appended, by any answer that has the generation."""
    return int(clock.get("appended", 0))


def is_outdated(credentials: Credentials, clock: Mapping[str, Any]) -> bool:
    """After a restore, as many classes and shards may have been appended as before it, but others."""
    known = credentials.description
    return (clock["history"], appended(clock)) != (known["history"], appended(known))


def described_as(credentials: Credentials, described: dict[str, Any]) -> Credentials:
    """Their `exchange` stays the same object unless its classes or shards differ."""
    x = dataclasses.replace(
        credentials.exchange,
        classes=tuple(described["classes"]),
        shards=described["shards"],
        earlier_class_counts=tuple(described.get("earlier_class_counts", ())),
    )
    return dataclasses.replace(
        credentials, exchange=credentials.exchange if x == credentials.exchange else x, description=described
    )


def grown(credentials: Credentials, described: dict[str, Any]) -> Credentials:
    """Is `described_as`, but gives the same object unless the classes, the shards or the appended items differ."""
    later = described_as(credentials, described)
    has_same_items = described.get("extended_manifest") == credentials.description.get("extended_manifest")
    return credentials if later.exchange is credentials.exchange and has_same_items else later


def remember(directory: Path, credentials: Credentials) -> None:
    text = json.dumps([credentials.clock, credentials.description])
    disk.replace(directory / _FILE, json.dumps([text, _checksum(credentials, text)]).encode())


def as_last_known(directory: Path, credentials: Credentials) -> Credentials:
    """What is damaged, another exchange's or older than the credentials is passed over. It can be fetched again."""
    try:
        text, saved_checksum = json.loads((directory / _FILE).read_bytes())
    except FileNotFoundError:
        return _latest(credentials, earlier_descriptions(directory, credentials))
    except (OSError, ValueError, TypeError):
        return credentials
    if saved_checksum != _checksum(credentials, text):
        return credentials
    clock, saved = json.loads(text)
    # A wrong clock can give a later incarnation a lower number. What was fetched with these credentials is later.
    is_later = clock == credentials.clock and saved["history"] != clock["history"]
    return described_as(credentials, saved) if is_later else _latest(credentials, [saved])


def _latest(credentials: Credentials, saved: list[dict[str, Any]]) -> Credentials:
    def progress(x: dict[str, Any]) -> tuple[int, ...]:
        return x["history"], appended(x), bool(x.get("manifest")), x["generation"]

    return described_as(credentials, max([*saved, credentials.description], key=progress))


def _checksum(credentials: Credentials, text: str) -> int:
    return checksum(credentials.origin, credentials.exchange.name, text)


def again_if_unfit(method: Callable[Concatenate[Client, P], T]) -> Callable[Concatenate[Client, P], T]:
    """An argument that does not fit the exchange as it is known may fit it as it is now."""
    return _following(method, is_read=False)


def again_if_grown(method: Callable[Concatenate[Client, P], T]) -> Callable[Concatenate[Client, P], T]:
    """A read that finds the exchange to have grown is made again, so that all of its result has one shape."""
    return _following(method, is_read=True)


def _following(method: Callable[..., T], *, is_read: bool) -> Callable[..., T]:
    @functools.wraps(method)
    def call(client: Reader, /, *args: Any, **kwargs: Any) -> T:
        args, kwargs = tuple(map(_repeatable, args)), {name: _repeatable(value) for name, value in kwargs.items()}
        known = client._credentials
        try:
            result = method(client, *args, **kwargs)
            if not is_read or client.exchange is known.exchange:
                return result
        except BadValuesError:
            raise
        except (BadInputError, ManifestError):
            client._catch_up()
            if MadeFor.of(client._credentials) == MadeFor.of(known):
                raise
        return method(client, *args, **kwargs)

    return call


def _repeatable(argument: Any) -> Any:
    return list(argument) if isinstance(argument, Iterator) else argument


def earlier_columns(exchange: Exchange, *arrays: Any) -> tuple[str, ...] | None:
    """The classes that the exchange once had, if the first array that is given has just those."""
    array = next((given for given in arrays if given is not None), None)
    if array is None or not exchange.earlier_class_counts:
        return None
    names = names_of(array.keys() if hasattr(array, "keys") else None)
    try:
        width = len(names) if names else np.shape(array)[-1]
    except (IndexError, TypeError, ValueError):
        return None  # whoever reads it says what is wrong
    columns = exchange.classes[:width]
    return columns if width in exchange.earlier_class_counts and set(names or columns) == set(columns) else None


def declared_for(exchange: Exchange, positives: Any, *validation: Any) -> tuple[Exchange, tuple[str, ...] | None]:
    """The exchange as a model that names no classes knows it, and the model's columns if they are fewer than that has.

    A program that was written before a class was appended gives arrays that lack it.
    """
    is_named = hasattr(positives, "keys") and names_of(positives.keys())  # such counts may leave out any class
    columns = earlier_columns(exchange, *validation, None if is_named else positives)
    if columns is None:
        return exchange, None
    if not is_named:
        return dataclasses.replace(exchange, classes=columns), None
    codes = zip(exchange.classes, positives_codes(positives, exchange.classes), strict=True)
    if lacking := ", ".join(name for name, code in codes if code and name not in columns):
        raise BadInputError(
            f"positives has cases of {lacking}, which the validation predictions lack; give those a column for every "
            "class that the model answers, even one that the validation set has no labels for"
        )
    return exchange, columns


def layout_of(exchange: Exchange, columns: tuple[str, ...] | None, positives: bytes, *arrays: Any) -> Layout:
    """A model has the classes known when it was declared, and abstains from those that its arrays lack."""
    if len(positives) > len(exchange.classes):
        raise BadInputError(f"the model has more classes than {exchange.name} now has; declare it again with new_model")
    if len(positives) < len(exchange.classes):
        if columns is None and earlier_columns(exchange, *arrays) is None:
            lacking = ", ".join(exchange.classes[len(positives) :])
            raise BadInputError(
                f"the model was declared before {lacking} was known here, or without it, so its arrays have "
                f"{len(positives)} classes; to answer more, declare it again with new_model, for all of them"
            )
        exchange = dataclasses.replace(exchange, classes=exchange.classes[: len(positives)])
    if columns is None and (columns := earlier_columns(exchange, *arrays)):
        positives = positives[: len(columns)].ljust(len(positives), b"\0")
    return Layout(exchange, columns, positives)
