"""Which of the operator's features a site may take in place of the reference items."""

from __future__ import annotations

from collections.abc import Callable
from contextlib import suppress

from .._errors import ManifestError, UnreachableError
from .._reference import File
from . import features
from .context import Context
from .features import Features
from .models import ModelChangedError, Network
from .problems import ProblemError
from .settings import ExchangeSettings


class Offer:
    """That of one turn.

    A site stays with the last features that fitted its backbone. Otherwise a restore, or an operator who pins the next
    backbone's before the site has that, would have it fetch all the images.
    """

    def __init__(self, context: Context, settings: ExchangeSettings, fetch: Callable[[File], None]) -> None:
        """`fetch` gets a file into the features' folder."""
        self._context, self._settings = context, settings
        self._backbone_key = ""
        self.features: Features | None = None
        self.refusal = ""
        """Why the pinned features cannot be used."""
        self._outage: UnreachableError | None = None
        record = context.record
        if not settings.learner or settings.is_small or settings.features is False:
            return
        pinned = context.described.get("features")
        if not (pinned or record.features):
            return
        backbone = context.network()
        self._backbone_key = backbone.key
        try:
            if pinned:
                self._take(pinned, backbone, fetch)
        except ModelChangedError:
            raise
        except UnreachableError as error:
            self._outage = error
        except (ProblemError, ManifestError, OSError) as error:  # a copy of the items may be read-only
            self.refusal = str(error)
        if not self.features and record.features:
            with suppress(ProblemError, ManifestError):
                self._take(record.features, backbone, lambda _: None)
                if self.refusal and record.held_as_features:
                    context.warn(f"{self.refusal} So the site goes on with the earlier ones.")

    def _take(self, digest: str, backbone: Network, fetch: Callable[[File], None]) -> None:
        folder = features.folder_in(self._settings.reference)
        try:
            offered = Features(folder, digest)
        except ManifestError:
            fetch(features.file_of(digest))
            offered = Features(folder, digest)
        if misfit := offered.misfit(backbone):
            raise ProblemError(misfit)
        self.features = offered
        self._context.record.features = digest

    def confirm(self, backbone: Network) -> None:
        """Raises unless the features were found to fit this very backbone."""
        if backbone.key != self._backbone_key:
            raise ModelChangedError(
                f"{backbone.settings.file} changed during the turn, so the agent starts again with the new one."
            )

    def file_for(self, part: File) -> File | None:
        return self.features.file_for(part) if self.features else None

    def holds(self, part: File) -> bool:
        return self.features is not None and self.features.holds(part)

    def allow_items(self) -> None:
        """Is called before items are fetched for which there are no features. It raises if that is not to be."""
        context = self._context
        if self._outage:
            raise self._outage.with_traceback(None)
        why = self.refusal or ("The operator's features lack some of the items." if self.features else "")
        if context.settings.features:
            raise ProblemError(
                f"{why or 'The operator has published no features.'} Ask the operator, or remove features from "
                f"{context.top.file} to fetch the items themselves."
            )
        if why:
            context.warn(f"{why} So the agent fetches the items themselves.")
