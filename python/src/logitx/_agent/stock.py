"""The items that the site holds, and how it gets those that it lacks."""

from __future__ import annotations

import os
from collections.abc import Callable, Container, Iterator
from contextlib import suppress
from pathlib import Path
from typing import NamedTuple

from .._errors import ManifestError
from .._exchange import Exchange
from .._reference import INDEX, NAME_AT, File, Reference
from . import archives, features
from .downloads import Downloader, Limits
from .models import stamps
from .problems import ProblemError
from .room import Room
from .settings import ExchangeSettings

MOST_UNREADABLE = 0.1
"""The share of a shard's items that may be missing or unreadable. One always may."""
_SAMPLED = 8


class _Survey(NamedTuple):
    """What is remembered of a shard's listing."""

    stamp: object
    sample: list[str]
    has_records: bool


def too_many(unreadable: int, items: int) -> bool:
    return unreadable >= items or unreadable > max(1, MOST_UNREADABLE * items)


class Stock:
    """An archive is taken from the settings' folder if it is there, and otherwise from the web server."""

    def __init__(
        self,
        settings: ExchangeSettings,
        exchange_url: str | None,
        room: Room,
        between_pieces: Callable[[], None],
        on_speed: Callable[[int, float], None],
        in_doubt: Container[int] = (),
        *,
        of_features: bool = False,
    ) -> None:
        self._in_doubt = in_doubt
        self._surveys: dict[File, _Survey] = {}
        self._root = features.folder_in(settings.reference) if of_features else settings.reference
        self._room = room
        self._between_pieces = between_pieces
        self._folder = settings.archives if isinstance(settings.archives, Path) else None
        url = settings.archives if isinstance(settings.archives, str) else exchange_url
        if subfolder := features.NAME if of_features else "small" * settings.is_small:
            self._folder = self._folder and self._folder / subfolder
            url = url and f"{url.rstrip('/')}/{subfolder}"
        self._downloader = Downloader(url, settings.state / "downloads", room, on_speed) if url else None

    def close(self) -> None:
        if self._downloader:
            self._downloader.close()

    def stop_fetching(self) -> None:
        self.close()
        self._downloader = None
        self._folder = None

    @property
    def can_download(self) -> bool:
        return self._downloader is not None

    def can_fetch(self, listing: File) -> bool:
        return self.can_download or self.in_folder(listing) is not None

    def open(self, exchange: Exchange, pinned: str, limits: Limits) -> Reference:
        index = File(INDEX, pinned)
        if not self.has(index) and self.can_fetch(index):
            self.fetch(index, limits)
        try:
            return Reference(self._root, exchange, pinned)
        except ManifestError as error:
            raise ProblemError(
                f"The reference items are not in {self._root}: {error}. If the operator gave you a drive with "
                f'archives on it, plug it in, and name the folder that has index.zip: archives = "FOLDER".'
            ) from error

    def has(self, listing: File) -> bool:
        try:
            listing.read(self._root)
        except ManifestError:
            return False
        return True

    def holds(self, reference: Reference, shard: int) -> bool:
        """A shard with a few files missing counts as held. They are dealt with like any other unreadable item.

        To look for 2 million files takes minutes. So it looks for a sample, and for all only if one of those is
        missing, or the shard is in doubt. Every file is checked anyway, just before it is used.
        """
        part = reference.part(shard)
        if (survey := self._survey(part)) is None:
            return False
        if shard not in self._in_doubt and all(self._presence(survey)):
            return True
        items = reference.items(shard)
        return not too_many(sum(not item.is_present() for item in items), len(items))

    def has_some_items(self, listing: File) -> bool:
        """A copy of the manifest may have come without them."""
        survey = self._survey(listing)
        return survey is not None and any(self._presence(survey))

    def _presence(self, survey: _Survey) -> Iterator[bool]:
        root = os.fspath(self._root)
        return (os.access(f"{root}/{name}", os.F_OK) for name in survey.sample)

    def lists_records(self, listing: File) -> bool:
        survey = self._survey(listing)
        return survey is not None and survey.has_records

    def _survey(self, listing: File) -> _Survey | None:
        """It reads a listing again only if its file has changed. It gives None if that is missing or damaged."""
        stamp = stamps([self._root / listing.name])
        if listing not in self._surveys or self._surveys[listing].stamp != stamp:
            try:
                content = listing.read(self._root)
            except ManifestError:
                return None
            lines = content.split(b"\n")[:-1]
            sample = [os.fsdecode(line[NAME_AT:]) for line in (*lines[:: len(lines) // _SAMPLED + 1], *lines[-1:])]
            self._surveys[listing] = _Survey(stamp, sample, b".hea\n" in content.lower())
        return self._surveys[listing]

    def fetch(self, listing: File, limits: Limits) -> None:
        """Gets the files of a listing. It also mends those that are damaged."""
        local = self.in_folder(listing)
        if local is not None:
            try:
                return archives.unpack(local, str(local), listing, self._root, self._room)
            except archives.DamagedError:
                if self._downloader is None:
                    raise
        if self._downloader is None:
            raise ProblemError(f"There is no archive {archives.name_of(listing)} to get {listing.name} from.")
        # A power cut may have damaged the part that was fetched before it, which is no fault of the server's.
        if self._downloader.has_begun(archives.name_of(listing)):
            with suppress(archives.DamagedError):
                return self._download(self._downloader, listing, limits)
        return self._download(self._downloader, listing, limits)

    def _download(self, downloader: Downloader, listing: File, limits: Limits) -> None:
        """The download is kept if there is no room to unpack it."""
        name = archives.name_of(listing)
        try:
            download = downloader.download(name, self._between_pieces, limits)
            archives.unpack(download, downloader.url_of(name), listing, self._root, self._room, limits.most_bytes())
        except archives.DamagedError:
            downloader.discard(name)
            self._room.recount()
            raise
        downloader.discard(name)

    def discard_downloads(self) -> None:
        if self._downloader:
            self._downloader.discard("*.zip")
            self._room.recount()

    def in_folder(self, listing: File) -> Path | None:
        path = self._folder and self._folder / archives.name_of(listing)
        return path if path and path.exists() else None
