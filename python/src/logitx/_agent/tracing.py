"""The agent's part in the permanent record: it notes models that others have put in use, and fetches the receipts."""

from __future__ import annotations

import logging

from .._errors import RefusedError, UnreachableError
from . import export, history
from .context import Context
from .earlier import EarlierModels
from .history import History, Occasion
from .models import digest_files
from .settings import ExchangeSettings
from .trained import TRAINED, TrainedModels, read_notes

log = logging.getLogger("logitx")

_BY_TRAINING = Occasion("trained")


def digest_in_use(settings: ExchangeSettings) -> str | None:
    """The one that `predict` prints."""
    if settings.learner:
        file = settings.learner.in_use.export
        return export.digest_of(file) if file.exists() else None
    return digest_files(settings.model) if settings.model.exists() else None


def note_triage_model(context: Context) -> None:
    """It may be from a release that kept no record. Is called before the learner can replace it."""
    settings, record = context.settings, History(context.settings)
    assert settings.learner
    models = EarlierModels(settings, settings.learner.in_use)
    with models.locked():
        digest = digest_in_use(settings)
        record.settle(digest)
        if digest and digest != record.last().get("digest") and (entry := models.entry_of(digest)) and entry.is_tried:
            record.add(digest, export.notes_of(models.file) or {}, history.FOUND)


def note_own_model(settings: ExchangeSettings, occasion: Occasion) -> None:
    """Is for a model that the site brings or trains. The caller holds the lock."""
    if digest := digest_in_use(settings):
        notes = read_notes(settings.notes_file) if settings.command else None
        record = History(settings)
        # Release 0.4 did not note the digest, but has recorded whatever it trained.
        is_new = occasion == _BY_TRAINING and bool(record.last())
        if (notes or {}).get(TRAINED, None if is_new else digest) != digest:
            notes, occasion = None, history.FOUND if occasion == _BY_TRAINING else occasion
        record.add(digest, {"known_classes": list(settings.model.classes), **(notes or {})}, occasion)


def note_accepted(context: Context) -> None:
    """Is called once the agent has tried the site's own model."""
    settings = context.settings
    with TrainedModels(settings).locked():
        if context.record.training_from is None:
            note_own_model(settings, _BY_TRAINING if settings.command else history.FOUND)


def catch_up(context: Context) -> None:
    """Comes last in a turn, since uploads age and the cluster keeps the lists for days."""
    settings, record = context.settings, History(context.settings)
    if learner := settings.learner:
        models = EarlierModels(settings, learner)
        with models.locked():
            record.add_thresholds()
            if learner.approved and (notes := export.notes_of(learner.export)):
                sources = record.sources(notes).values()
                record.candidates_receipts.want(sources, record.receipts)
                record.candidates_receipts.delete_all_but({source.key for source in sources})
    try:
        for receipts in (record.receipts, record.candidates_receipts) if context.online else ():
            receipts.fetch(context.client, context.on_progress)
    except (UnreachableError, RefusedError) as error:
        log.info("%s: some of the receipts behind the model are still to be fetched: %s", context.exchange.name, error)
