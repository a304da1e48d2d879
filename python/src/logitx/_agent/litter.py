"""What systems and programs keep beside people's files: deleted ones, snapshots, thumbnails and unfinished copies.

A table that was made by listing a drive has those too. internal/cli/manifest/litter.go has the same list.
"""

from __future__ import annotations

import re
from collections.abc import Sequence
from itertools import takewhile
from pathlib import Path

_CONFLICTED = re.compile(r"\.sync-conflict-|conflicted copy", re.IGNORECASE)
_LITTER = re.compile(
    # Deleted files
    r"[$#@.]recycle(\.bin)?|recycle[rd]|(network )?recycle[ ._]?bin|network trash folder|trashbox"
    r"|[$#@.]trash(es|ed)?(-.*)?|@sharebin|files_trashbin"
    # Snapshots, and the earlier versions that programs keep
    r"|[#~.@_]snapshots?|@recently-snapshot|@gmt-[\d.-]+|\.zfs|\.snap|system volume information|dfsrprivate"
    r"|backups\.backupdb|\.stversions|\.sync|\.dropbox\.cache|_gsdata_|\.ipynb_checkpoints|\.picasaoriginals"
    r"|files_versions|filehistory|@sharesnap"
    # Thumbnails, and notes on other files
    r"|@eadir|\.?@__thumb|@transcode|(\.sh_|[.@_]+)thumb(nail)?s|\.wdmc|.*\.lrdata|(eh)?thumbs(_vista)?\.db"
    r"|zbthumbnail\.info|albumart.*\.jpg|__macosx|\._.*|\.appledouble|\.ds_store|icon\r|desktop\.ini|autorun\.inf"
    r"|picasa\.ini|.*zone\.identifier|.*@syno(resource|eastream)|.*\.lnk"
    # What a repair of the disk has found, and files that are not finished
    r"|lost\+found|lost\.dir|found\.\d{3}|temporary items|@tmp|~\$.*|.*~"
    r"|.*\.(tmp|bak|part|partial|filepart|crdownload)",
    re.IGNORECASE,
)


def is_no_patients(name: str) -> bool:
    """Among new files, a conflicted copy may be that of a second patient who was given the same name."""
    return bool(_LITTER.fullmatch(name))


def is_litter(name: str) -> bool:
    return is_no_patients(name) or bool(_CONFLICTED.search(name))


def among(paths: Sequence[Path]) -> set[Path]:
    """A folder that holds all of them was chosen on purpose, as a snapshot may be."""
    levels = zip(*(path.parent.parts for path in paths), strict=False)
    shared = len([*takewhile(lambda names: len(set(names)) == 1, levels)])
    return {path for path in paths if any(map(is_litter, path.parts[shared:]))}
