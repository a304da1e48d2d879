"""`logitx-site card`: the model in use, the one that waits for approval, and the history. It changes nothing."""

from __future__ import annotations

import argparse
import json
from collections import Counter
from collections.abc import Callable, Iterator, Mapping
from typing import Any

from .._exchange import Credentials
from . import approval, export, history, in_use, thresholds, tracing
from .approval import SHORT_DIGEST
from .history import History
from .problems import ProblemError, count, printable
from .receipts import Receipts
from .record import Record
from .settings import ExchangeSettings, Settings, chosen

_USES_SHOWN = 20
_RECEIPT = "receipt"


def obey(top: Settings, arguments: argparse.Namespace, say: Callable[[str], None]) -> None:
    card = gather(chosen(top, arguments.exchange), arguments.model)
    say(json.dumps(card, indent=2) if arguments.json else "\n".join(map(printable, _lines(card))))


def gather(settings: ExchangeSettings, wanted: str | None) -> dict[str, Any]:
    """`wanted` begins the digest of a model to describe in place of the one in use."""
    credentials, record, digest = (
        Credentials.load(settings.credentials),
        History(settings),
        tracing.digest_in_use(settings),
    )
    entries, state = record.entries(digest), Record.load(settings.state)
    uses = [entry for entry in entries if "digest" in entry]
    origin = credentials.origin
    found = [use for use in uses if (use["digest"].startswith(wanted) if wanted else use["digest"] == digest)]
    if wanted and len({use["digest"] for use in found}) != 1:
        raise ProblemError(f"{'Several models' if found else 'No model'} in {record.folder} began with {wanted!r}.")
    return {
        "site": credentials.name,
        "exchange": credentials.exchange.name,
        "in_use": digest,
        "in_use_suspects": in_use.suspects(settings, state),
        "model": _traced(found[-1], record.receipts, origin, in_full=True) if found else None,
        "candidate": _candidate(settings, record, origin, uses[-1] if uses and uses[-1]["digest"] == digest else {}),
        "history": [_traced(entry, record.receipts, origin) if "digest" in entry else entry for entry in entries],
    }


def _traced(facts: Mapping[str, Any], receipts: Receipts, origin: str, *, in_full: bool = False) -> dict[str, Any]:
    """Adds who taught the model. Its classes may be from the labels of different rounds.

    `origin` is that of the site's present exchange. `in_full` also lists the receipts.
    """
    digests = list(dict.fromkeys(facts["labels"].values()))
    keys = {digest: facts["sources"][digest] for digest in digests if digest in facts["sources"]}
    found = {digest: receipts.summary(key, origin) for digest, key in keys.items()}
    lists = {digest: receipts.lists(key) for digest, key in keys.items()} if in_full else {}
    summaries = {digest: summary for digest, summary in found.items() if summary and (not in_full or lists[digest])}
    teachers: dict[str, Any] = {
        "sites": dict(sum((Counter(summary["sites"]) for summary in summaries.values()), Counter[str]())),
        **{key: sum(summary[key] for summary in summaries.values()) for key in ("awaited_shards", "lost_shards")},
        "lost_labels": [digest for digest in digests if digest not in summaries],
    }
    if in_full:
        ids = (id_ for shards in lists.values() for own in (shards or {}).values() for id_ in own[1])
        teachers["receipts"] = list(dict.fromkeys(ids))
        teachers["sites"] = dict(sorted(Counter(id_.split(":", 3)[3] for id_ in teachers["receipts"]).items()))
        teachers["versions"] = {
            digest: {shard: own[0] for shard, own in shards.items()} for digest, shards in lists.items() if shards
        }
    return {name: fact for name, fact in facts.items() if name != "sources"} | teachers


def _candidate(
    settings: ExchangeSettings, record: History, origin: str, used: Mapping[str, Any]
) -> dict[str, Any] | None:
    if not settings.learner or (entry := approval.waiting(settings)) is None:
        return None
    notes = export.notes_of(settings.learner.export) or {}
    facts = history.facts_of(entry.digest, notes, record.sources(notes))
    given = thresholds.load(settings.learner.in_use.models_folder, entry.weights)
    state = Record.load(settings.state)
    compared = state.lesson.get("comparison", {})
    is_current = compared.get("weights") == [entry.weights, used.get("weights")]
    return {
        **_traced(facts, record.candidates_receipts, origin, in_full=True),
        "thresholds": [given.described()] if given and given.sensitivity_percent else [],
        "comparison": compared if is_current else None,
        "suspects": approval.suspects(settings.learner, state),
        "in_use_thresholds": used.get("thresholds", [])[-1:],
    }


def _lines(card: Mapping[str, Any]) -> Iterator[str]:
    yield f"{card['site']} in {card['exchange']}"
    yield ""
    if model := card["model"]:
        yield f"{'The model in use' if model['digest'] == card['in_use'] else 'An earlier model'}: {_use(model)}"
        yield from (f"  {line}" for line in _facts(model))
    elif card["in_use"]:
        yield f"The model in use, {card['in_use']}, has no record. It may be damaged, or the agent has not run since."
    else:
        yield "No model is in use."
    if card["in_use_suspects"]:
        yield approval.suspicion(card["in_use_suspects"], "the model in use")
    if candidate := card["candidate"]:
        yield ""
        yield f"Waiting for approval: {candidate['digest'][:SHORT_DIGEST]}"
        yield from (f"  {line}" for line in (*_facts(candidate), *_compared(candidate)))
        if candidate["suspects"]:
            yield f"  {approval.suspicion(candidate['suspects'], 'it')}"
        else:
            yield f"  To put it in use, run: logitx-site approve --model {candidate['digest'][:SHORT_DIGEST]}"
    if entries := card["history"]:
        yield ""
        yield "History:"
        if len(entries) > _USES_SHOWN:
            yield f"  --json also has {count(len(entries) - _USES_SHOWN, 'earlier use')}."
        for entry in entries[-_USES_SHOWN:]:
            yield f"  {entry['number']}. {_use(entry) if 'digest' in entry else 'This record is damaged.'}"


def _use(entry: Mapping[str, Any]) -> str:
    by = "" if entry["how"] == history.FOUND.how else f" by {entry['by']}"
    return f"{entry['digest'][:SHORT_DIGEST]}, {entry['how']}{by} at {entry['time']}"


def _facts(model: Mapping[str, Any]) -> Iterator[str]:
    yield f"SHA-256: {model['digest']}"
    if model["classes"]:
        yield f"Classes: {', '.join(model['classes'])}"
    if model["backbone"]:
        yield f"Backbone: {model['backbone']}"
    for table in dict.fromkeys(model["cases"].values()):
        yield f"Table of cases: {table}"
    if (marks := model["scores"]["held_out"]) and marks["auroc"] is not None:
        yield f"On the cases kept back for testing: AUROC {marks['auroc']:.3f}, log loss {marks['loss']:.3f}"
    for given in model["thresholds"][-1:]:
        for name, own in given["classes"].items():
            if "why_none" in own:
                yield f"No flag for {name}: {own['why_none']}"
            else:
                yield (
                    f"Flag for {name}: from a probability of {own['probability']:.3g}. It finds about "
                    f"{own['sensitivity']:.0%} of the cases ({own['least_sensitivity']:.0%} to "
                    f"{own['most_sensitivity']:.0%}, by {own['cases']} of them), and flags {own['flagged_share']:.0%} "
                    "of the validation items"
                )
    if model["sites"]:
        yield f"Taught by: {', '.join(f'{site} ({count(n, _RECEIPT)})' for site, n in model['sites'].items())}"
    if model["awaited_shards"]:
        yield f"The receipts of {count(model['awaited_shards'], 'shard')} are still to be fetched."
    if model["lost_shards"]:
        yield f"The receipts of {count(model['lost_shards'], 'shard')} can no longer be fetched."
    if model["lost_labels"]:
        yield "The receipts behind some of its labels are not here."


def _compared(candidate: Mapping[str, Any]) -> Iterator[str]:
    def pair(new: float | None, old: float | None, form: str) -> str:
        return " against ".join("none" if figure is None else format(figure, form) for figure in (new, old))

    if compared := candidate["comparison"]:
        yield f"Its AUROC against the model in use, on the {count(compared['held_out'], 'case')} now kept back:"
        for name, own in compared["classes"].items():
            if own.get("cases"):
                aurocs = pair(own.get("candidate"), own.get("in_use"), ".3f")
                yield f"  {name}: {aurocs}, by {count(own['cases'], 'case')}"
    for new, old in zip(candidate["thresholds"], candidate["in_use_thresholds"], strict=False):
        if all(new[key] == old[key] for key in ("sensitivity_percent", "validation_set")):
            yield "The share of the validation items that it flags, against the model in use. Less is better:"
            for name, own in new["classes"].items():
                shares = own.get("flagged_share"), old["classes"].get(name, {}).get("flagged_share")
                yield f"  {name}: {pair(*shares, '.0%')}"
