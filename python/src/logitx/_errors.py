"""The exception tree. A refused upload is not in it: that is an answer."""

import re
from collections.abc import Mapping
from typing import Any

_SECRET = re.compile(r"(lx_)[A-Z2-7]{26,}|(lxi1_)[\w-]{26,}")


def without_secrets(message: str) -> str:
    """Hides tokens and invitations. A message may quote one that was given in the wrong place, and be passed on."""
    return _SECRET.sub(r"\1\2(hidden)", message)


class LogitxError(Exception):
    """The root of every error that this package raises."""

    def __init__(self, *args: object) -> None:
        super().__init__(*(without_secrets(arg) if isinstance(arg, str) else arg for arg in args))


class BadInputError(LogitxError, ValueError):
    """An argument cannot be right. Nothing was spooled, except the earlier shards of a `submit_many`."""


class BadValuesError(BadInputError):
    """An array holds values that no exchange would take, so there is no need to ask whether this one has grown."""


class SpoolError(LogitxError):
    """The local files cannot be used: the disk is full or damaged, or they are another site's."""


class ManifestError(LogitxError):
    """The local copy of the reference set is not the one that the exchange is pinned to."""


class UnreachableError(LogitxError):
    """No node gave an answer in time. It says nothing about whether the request took effect."""

    def __init__(self, message: str, wait_s: float = 0.0) -> None:
        super().__init__(message)
        self.wait_s = wait_s
        """How long the cluster asked to be left alone."""


class UnavailableShardsError(UnreachableError):
    """The cluster answers, but has no labels for these shards at present. The others have been fetched."""

    def __init__(self, message: str, wait_s: float = 0.0, shards: frozenset[int] = frozenset()) -> None:
        super().__init__(message, wait_s)
        self.shards = shards


class SetupError(LogitxError):
    """Waiting will not help: somebody has to change something. The spool keeps its uploads meanwhile."""


class CredentialsError(SetupError):
    """The credentials file is unreadable, or its token is revoked or of the wrong role."""


class TrustError(SetupError):
    """No node shows a certificate from a trusted authority."""


class ProxyError(SetupError):
    """The proxy will not let the client through."""


class SetAsideError(SetupError):
    """Uploads wait in the spool, because the site is `withdrawn` or its `fixed_model` is forbidden, as `reason` says.

    They also wait if a restore has undone their classes, their shards or the pin of their items.
    They count if the operator changes that in time. Otherwise they end as `stale` or `superseded`.
    """

    def __init__(self, problem: Mapping[str, Any]) -> None:
        super().__init__(problem)
        self.reason: str = problem["reason"]
        self._explanation = f"{problem['detail']}; {problem['next']}"

    def __str__(self) -> str:
        return f"uploads are set aside as {self.reason}: {self._explanation}"


class RefusedError(LogitxError):
    """The cluster said no to a request, and waiting will not help; `reason` is explained in docs/reference/api.md."""

    def __init__(self, problem: Mapping[str, Any]) -> None:
        super().__init__(problem)
        self.reason: str = problem["reason"]
        self.detail: str = problem.get("detail", "")
        self.next: str = problem.get("next", "")
        self.numbers: Mapping[str, int] = problem.get("numbers", {})

    def __str__(self) -> str:
        return f"{self.reason}: {self.detail}; {self.next}"
