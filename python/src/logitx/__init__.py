"""The client of a logitx exchange: `Site` hands in predictions, `Reader` fetches the consensus."""

from ._answers import Answer, Fate, Mute, Progress, Receipt, Refusal, Standing, Weight
from ._dataset import Dataset
from ._errors import (
    BadInputError,
    CredentialsError,
    LogitxError,
    ManifestError,
    ProxyError,
    RefusedError,
    SetAsideError,
    SetupError,
    SpoolError,
    TrustError,
    UnreachableError,
)
from ._exchange import Exchange, Shard
from ._reader import Reader
from ._reference import Item, Reference
from ._release import __version__
from ._site import Model, Site
from ._values import COARSE, FINE
from ._version import Calibration, Listed, Version

__all__ = [
    "COARSE",
    "FINE",
    "Answer",
    "BadInputError",
    "Calibration",
    "CredentialsError",
    "Dataset",
    "Exchange",
    "Fate",
    "Item",
    "Listed",
    "LogitxError",
    "ManifestError",
    "Model",
    "Mute",
    "Progress",
    "ProxyError",
    "Reader",
    "Receipt",
    "Reference",
    "Refusal",
    "RefusedError",
    "SetAsideError",
    "SetupError",
    "Shard",
    "Site",
    "SpoolError",
    "Standing",
    "TrustError",
    "UnreachableError",
    "Version",
    "Weight",
    "__version__",
]
