"""All that reads the files of earlier releases. Each is brought to `FORMAT` when it is opened.

Format 1 is that of commit 14aac4f5 and before. Format 2 has a checksum for each note, and what each model is for.
"""

from collections.abc import Mapping
from typing import Any

FORMAT = 2


def record_fields(saved: Mapping[str, Any]) -> dict[str, Any]:
    """Fills in what the absence of a field means in an agent's record. `agent.upgrade_record` does the rest."""
    return {"format": 1, "was_updated": True, **saved}
