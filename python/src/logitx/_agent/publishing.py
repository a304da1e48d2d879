"""`logitx-site features`, which `logitx manifest pack --features` runs: computes what `features` describes.

Beside a part's features lies a note that names them by the recipe and the part. So a run that was cut short goes on,
and after an append only the new parts are computed.
"""

from __future__ import annotations

import argparse
import hashlib
import json
from collections.abc import Callable, Sequence
from contextlib import closing, suppress
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np

from .. import _disk as disk
from .._errors import ManifestError
from .._reference import FOLDER, INDEX, File, Item, parse_part
from . import export, features, items, models, records, scaffold, settings, stand_ins
from .models import Network, fingerprint
from .outputs import Table, table_of
from .problems import ProblemError, UnreadableError, count
from .scales import without_odd_items
from .settings import ModelSettings
from .stock import too_many

_OUTLINES = 8


def obey(arguments: argparse.Namespace, say: Callable[[str], None]) -> None:
    root, file = arguments.folder, arguments.backbone
    if not (root / INDEX).exists():
        raise ProblemError(f"{root} has no manifest. `logitx manifest build` makes one.")
    if arguments.settings:
        output, preprocess = settings.backbone_settings(arguments.settings)
    else:
        output, preprocess = None, settings.stated_preprocess(file, scaffold.notes_in(file)["preprocess"])
    parts = [line.files[0] for line in parse_part(root, INDEX, (root / INDEX).read_bytes())]
    for path in sorted((root / FOLDER).glob("validation-*.sha256")):
        parts.append(File(f"{FOLDER}/{path.name}", export.digest_of(path)))
    folder = features.folder_in(root)
    folder.mkdir(exist_ok=True)
    with closing(models.load(ModelSettings(file.parent, file, None, output), preprocess, None)) as backbone:
        export.refuse_echo(backbone)
        made, outlines = {}, list[dict[str, Any]]()
        form = features.PLAIN_FORMAT
        first = parse_part(root, parts[0].name, parts[0].read(root))
        for number, part in enumerate(parts, 1):
            note = folder / f"made-{fingerprint(backbone.key, part.digest, features.FORMAT)}"
            listed = parse_part(root, part.name, part.read(root))
            if (content := _made_before(note)) is None or _has_changed(backbone, listed, content):
                say(f"computing the features of part {number:,} of {len(parts):,}")
                content = features.encode(_computed(backbone, part, listed, first, say))
                _put(note, _put_by_digest(folder, content).encode())
            made[part.digest] = hashlib.sha256(content).hexdigest()
            table = features.decode(content, part.name)
            form = features.FORMAT if features.has_exact_values(content) else form
            if not outlines:
                width = table.rows.shape[1]
                outlines = _outlines(backbone, [first[row].path for row in table.readable], folder)
                made_up = [stand_ins.write(outline, folder / f"stand-in-{n}") for n, outline in enumerate(outlines)]
                probe = features.probe_of(backbone, made_up, table)
            if table.rows.shape[1] != width:
                raise ProblemError(f"{file} gives more numbers for some items than for others, so it needs a size.")
        index = {"format": form, "recipe": features.recipe_of(backbone), "width": width, "probe": probe}
    content = json.dumps({**index, "outlines": outlines, "parts": made}, separators=(",", ":")).encode()
    _put(folder / "latest", _put_by_digest(folder, content).encode())


def _made_before(note: Path) -> bytes | None:
    with suppress(OSError, ValueError, ManifestError):
        return features.file_of(note.read_text()).read(note.parent)
    return None


def _has_changed(backbone: Network, listed: Sequence[Item], content: bytes) -> bool:
    """The earlier run may have been on a computer that gives other features."""
    table = features.decode(content, "")
    place = table.readable[0]
    items.note_group([item.path for item in listed])
    [row] = backbone.run([listed[place].path])
    if isinstance(row, UnreadableError):
        return True
    return features.deviates(row, table.rows[place], table.rows[table.readable].std(axis=0))


def _computed(
    backbone: Network, part: File, listed: Sequence[Item], first: Sequence[Item], say: Callable[[str], None]
) -> Table:
    """A file that differs from the manifest stops it, since the operator can put that right."""

    def checked(item: Item) -> Path:
        item.verify()
        return item.path

    paths = [item.path for item in listed]
    records.check_alike([*(item.path for item in items.sample(first)), *paths], backbone.preprocess)
    items.note_group(paths)
    given = [row for batch in backbone.batches(partial(checked, item) for item in listed) for row in batch]
    unreadable = {i: str(row) for i, row in enumerate(given) if isinstance(row, UnreadableError)}
    rows = {i: row for i, row in enumerate(given) if isinstance(row, np.ndarray)}
    table = without_odd_items(Table(table_of(rows, len(listed), backbone), unreadable), paths, backbone)
    reasons = list(table.unreadable.values())
    if too_many(len(reasons), len(listed)):
        raise ProblemError(f"{len(reasons)} of the {count(len(listed), 'item')} of {part.name} fail: {reasons[0]}.")
    for reason in reasons:
        say(f"warning: an item has no features, and sites will leave it out: {reason}")
    return table


def _outlines(backbone: Network, paths: Sequence[Path], folder: Path) -> list[dict[str, Any]]:
    """Those of some items from which a site can make a stand-in that the backbone takes."""
    items.note_group(paths)
    outlines: list[dict[str, Any]] = []
    for path in items.sample(paths):
        outline = stand_ins.outline_of(path, backbone.preprocess_for(path))
        [row] = backbone.run([stand_ins.write(outline, folder / f"stand-in-{len(outlines)}")])
        if not isinstance(row, UnreadableError):
            outlines.append(outline)
        if len(outlines) == _OUTLINES:
            break
    if not outlines:
        raise ProblemError(f"No site could test its files without items such as {paths[0]}: {row}.")
    return outlines


def _put_by_digest(folder: Path, content: bytes) -> str:
    digest = hashlib.sha256(content).hexdigest()
    _put(folder / digest, content)
    return digest


def _put(file: Path, content: bytes) -> None:
    disk.replace(file, content, lambda unfinished: unfinished.chmod(0o644))
