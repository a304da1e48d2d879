"""What the agent does about a table whose labels seem not to belong to its files. `vetting` has the evidence."""

from __future__ import annotations

from collections.abc import Callable
from pathlib import Path

from .. import _disk as disk
from .._values import Doubles, Floats
from . import export, keeper
from .cases import Case, labels_of
from .context import Context
from .head import Consensus
from .models import Network
from .problems import ProblemError
from .record import Record
from .settings import ExchangeSettings, LearnerSettings, Settings
from .strength import Teaching
from .vetting import Vetted, digests, vet


class MisplacedLabelsError(ProblemError):
    pass


def refuse(
    context: Context,
    settings: LearnerSettings,
    backbone: Network,
    cases: list[Case],
    features: Floats,
    teaching: Teaching,
    consensus: Consensus,
) -> None:
    """Raises if the labels seem misplaced, unless a person has confirmed this very table."""
    x, file = context.exchange, context.settings.state / "vetted.npz"
    in_use = keeper.heads_in(context, backbone, export.notes_of(settings.export)).get("triage")
    fault, table = vet(
        features,
        labels_of(cases),
        consensus,
        x,
        in_use=in_use or _logits_of_file(context, settings.export, backbone, cases),
        stamps=digests(repr(case.stamp).encode() for case in cases),
        last=Vetted.load(file, x.classes),
        reliable=teaching.reliable_classes(),
    )
    if fault and not is_confirmed(context.settings):
        kept = f"{settings.export} stays as it is" if settings.export.exists() else "there is no triage model yet"
        raise MisplacedLabelsError(
            f"The agent learns nothing from {settings.cases}, because {fault}. So {kept}, and no new model is "
            "uploaded. Check the table against your records, and correct it. If it is right, run: "
            "logitx-site confirm-cases"
        )
    table.save(file, x.classes)


def _logits_of_file(context: Context, file: Path, backbone: Network, cases: list[Case]) -> Doubles | None:
    """A model with an earlier backbone has to be run. One that cannot read the cases has nothing to say of them."""
    try:
        triage = export.present(file, backbone, context.exchange, context.top.threads)
        return triage.logits([case.path for case in cases], context.on_progress) if triage else None
    except ProblemError:
        return None


def confirmation_of(settings: ExchangeSettings) -> Path:
    """It has the digest of the table that was last confirmed."""
    return settings.state / "confirmed-cases"


def is_confirmed(settings: ExchangeSettings) -> bool:
    file = confirmation_of(settings)
    return file.exists() and file.read_bytes() == _digest(settings)


def confirm(settings: Settings, say: Callable[[str], None]) -> None:
    """The agent may be running."""
    doubted = [x for x in settings.exchanges if x.learner and x.learner.cases and Record.load(x.state).refused_cases]
    for x in doubted:
        assert x.learner
        disk.replace(confirmation_of(x), _digest(x))
        say(f"The agent learns from {x.learner.cases} in its next turn. It checks the table again when that changes.")
    if not doubted:
        say("The agent doubts no table, so there is nothing to confirm.")


def _digest(settings: ExchangeSettings) -> bytes:
    assert settings.learner
    assert settings.learner.cases
    return export.digest_of(settings.learner.cases).encode()
