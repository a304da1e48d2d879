"""The background thread that empties the spool. Of all that share a spool, one at a time is its sender."""

from __future__ import annotations

import json
import logging
import math
import sqlite3
import threading
import time
from collections.abc import Callable, Iterable, Sequence
from contextlib import suppress
from dataclasses import replace
from typing import Any

from . import _clock
from . import _revisions as revisions
from ._advice import Adviser
from ._answers import SET_ASIDE, parse_standing, waits_for_appending
from ._backlog import REPEAT_CHANGES, Backlog, Upload
from ._blocked import BlockedShards
from ._database import Turn
from ._errors import LogitxError, RefusedError, UnreachableError
from ._exchange import Credentials
from ._frames import frame, made_for
from ._growth import appended, is_outdated
from ._lanes import Answered, Lanes, ReplacedError, blocks_shard, lookups
from ._link import Link, OverloadedError, SilenceError, is_verdict
from ._made_for import Fit, MadeFor, Verdict
from ._pace import backoff_s, chance
from ._signal import Signal
from ._spool import Spool

log = logging.getLogger("logitx")

_LOOKUPS = 128
_POLL_S = 0.2
"""How soon the sender notices what another process has spooled, and saves the answers of a slow request."""
_LINGER_S = 0.05
"""Sending each upload as it is spooled would take the disk and the interpreter from the program that submits."""
_STOP_S = 2.0
"""Ctrl-C can leave the main thread holding a lock that the sender waits for. Once closed, the sender can do no harm."""
_TRIM_S = 60.0
_QUOTA_WARNING_S = 600.0
"""How often a site that stays at its quota is told so."""
_BUSY_STANDING_S, _IDLE_STANDING_S = 30.0, 600.0
_ATTENDED_BACKOFF_S, _UNATTENDED_BACKOFF_S = 3.0, 60.0
_NOT_IN_SPOOL = {
    "reason": "not_received",
    "detail": "the cluster does not have this upload, and the spool's copy was damaged or had been replaced",
    "next": "submit the shard with a new model",
}


class Sender:
    def __init__(
        self,
        spool: Spool,
        turn: Turn,
        link: Link,
        adviser: Adviser,
        may_send: Callable[[], bool],
        known: Callable[[], Credentials],
        describe: Callable[[], object],
    ) -> None:
        """`known` gives the exchange as it was last described, and `describe` asks the cluster for it."""
        self.wake = Signal()
        self._saved = Signal()
        self._hurry = Signal()
        self._attended_until = 0.0
        self.fault: Exception | None = None
        """What stopped the last attempt, if it was neither the link nor the cluster's being down."""
        self._spool, self._turn, self._link = spool, turn, link
        self._adviser = adviser
        self._may_send = may_send
        self._known = known
        self._describe = describe
        self._inherited_in: dict[int, int] = {}
        """For each model that was not scored because it came too soon, the generation in which that was."""
        self._barred: set[int] = set()
        """The models whose scores were set aside. They are offered again once any upload may go."""
        self._backlog = Backlog(spool.database)
        self._must_ask_about_losses = self._backlog.has_receipts()
        """True until the first attempt to learn the site's status has ended, if there are receipts to lose."""
        self._blocked = BlockedShards()
        self._lanes = Lanes(link, self.wake)
        self._status: dict[str, Any] = {}
        self._status_at = -math.inf
        self._trimmed_at = -math.inf
        self._warned_at = -math.inf
        self._gathers_until = -math.inf
        """When the next request of uploads may go, if the last one took all that was waiting."""
        self._failures = 0
        self._closed = threading.Event()
        self._thread = threading.Thread(target=self._run, name="logitx-sender", daemon=True)
        self._thread.start()

    def wait_for_answers(self, timeout_s: float) -> None:
        """While somebody waits here, nothing lingers and the pauses between attempts are short."""
        self._attended_until = _clock.now() + timeout_s + _POLL_S
        self._turn.knock()
        self._hurry.set()
        self._saved.wait(timeout_s)
        self._saved.clear()

    def may_have_losses(self) -> bool:
        """Whether uploads that the cluster has lost may be about to become pending. Ask before counting those."""
        return self._must_ask_about_losses or self._backlog.unhandled_losses() > 0

    def stop(self) -> None:
        """Does not wait for the network: what is in flight is in doubt on disk, as after a crash."""
        self._closed.set()
        self._hurry.set()
        self.wake.set()
        self._link.close()
        self._thread.join(_STOP_S)
        self._turn.close()

    def _run(self) -> None:
        while not self._closed.is_set():
            try:
                self.wake.clear()
                # A process that kept the turn with nothing to do would hold the others up if it were stopped.
                is_idle = self._is_idle()
                has_turn = not is_idle and self._may_send() and self._turn.take()
                if not has_turn:
                    self._turn.give_up()
                if not has_turn and not is_idle:
                    self._must_ask_about_losses = False  # the sender that has the turn does that
                    self._status_at = -math.inf
                    self.fault = None
                if not (has_turn and self._step()):
                    self._hurry.wait(max(_LINGER_S, self._gathers_until - _clock.now()))
                    if _clock.now() > self._attended_until:
                        self._hurry.clear()
                    self.wake.wait(_POLL_S)
            except Exception as error:
                self._must_ask_about_losses = False  # offline, nobody should wait for that
                self._recover(error)

    def _is_idle(self) -> bool:
        if self._lanes.open or self._lanes.checking or _clock.now() - self._status_at > _IDLE_STANDING_S:
            return False
        return not (self._backlog.models() or self._backlog.unhandled_losses() or self._must_declare_again())

    def _must_declare_again(self) -> bool:
        return bool(self._spool.note("histories") != self._spool.note("declared_in"))

    def _step(self) -> bool:
        """Does the next thing that the backlog needs. False if there is nothing to do for now."""
        self._collect()
        self._spool.read_seen()
        self._lanes.watch()
        if _clock.now() - self._trimmed_at > _TRIM_S:
            self._backlog.trim()
            self._spool.reconsider()
            self._trimmed_at = _clock.now()
        models = self._backlog.models()
        age_s = _clock.now() - self._status_at
        # The question would wait for the same node as the lanes do, and keep this thread from acting on their news.
        refresh = age_s > (_BUSY_STANDING_S if models else _IDLE_STANDING_S)
        if refresh and self._lanes.checking:
            return False
        if refresh or not all(m["fixed"] for m in models):
            self._learn_status(idle=not models)
            return True
        self._declare_again()
        if losses := self._backlog.unhandled_losses():
            if self._lanes.open:  # an answer that is still to come would be taken for that of the new revision
                return False
            self._backlog.send_again(self._link.ask("GET", "/lost").json()["receipts"], losses)
            self._status_at = -math.inf  # it may be minutes old, and decides whether they are stale
            return True
        # While a lane is open, an upload in doubt may simply be on its way.
        if not self._lanes.open and any(self._look_up(model) for model in models):
            return True
        if self._lanes.room() and self._send_next(models):
            return True
        if not models:
            self._failures = 0
        return False

    def _collect(self) -> None:
        answers, failures = self._lanes.collect()
        if answers:
            self._save(answers)
            self._failures = 0
            self._saved.set()
        if failures and isinstance(failures[0], ReplacedError):
            self._leave_lanes(failures[0])
        elif failures:
            raise failures[0]

    def _save(self, answers: list[Answered], not_received: Sequence[Upload] = ()) -> None:
        self._backlog.save([(upload, answer) for upload, answer in answers if not blocks_shard(answer)], not_received)
        for upload, answer in answers:
            if answer.get("reason") == "over_quota":
                self._wait_for_quota(upload.shard, answer)
            elif blocks_shard(answer):
                self._blocked.add(upload.shard, self._link.placement().owners(upload.shard))
            elif not upload.bodiless:
                self._blocked.answered(upload.shard)

    def _wait_for_quota(self, shard: int, refusal: dict[str, Any]) -> None:
        least_s, longest_s = refusal["retry_after_ms"] / 1000, refusal["numbers"]["accepted_in_s"] + 1
        self._blocked.add(shard, "quota", least_wait_s=least_s, longest_wait_s=longest_s)
        if _clock.now() - self._warned_at > _QUOTA_WARNING_S:
            self._warned_at = _clock.now()
            log.warning("this site is at its quota, so its uploads wait in the spool: %(detail)s; %(next)s", refusal)

    def _leave_lanes(self, replaced: ReplacedError) -> None:
        """Goes on at once at the node that has just answered. Each further question would cost a round trip."""
        log.info("%s", replaced)
        self._abandon_lanes()
        self._link.moves.spend()
        self._link.window.carry_over()
        self._link.pace.cut(timed_out=False)
        self._settle(replaced.uploads, replaced.lines)

    def _abandon_lanes(self) -> None:
        self._lanes.is_abandoned = True
        self._lanes = Lanes(self._link, self.wake)

    def _learn_status(self, *, idle: bool) -> None:
        if unfixed := self._backlog.unfixed(revisions.AT_ONCE):
            if self._backlog.to_declare_again(revisions.AT_ONCE):  # after a restore, those must keep their places
                self._spool.observe(self._link.ask("GET", "/site").json())
                self._declare_again()
            standing = self._number(unfixed)
        else:
            standing = self._link.ask("GET", "/site").json()
        self._spool.observe(standing)
        # No other answer tells of a first pin, which a new model has to note before a restore can undo it.
        if is_outdated(self._known(), standing) or (unfixed and not self._known().description.get("manifest")):
            self._describe()
        self._status, self._status_at, self.fault = standing, _clock.now(), None
        self._must_ask_about_losses = False
        told = parse_standing(standing)
        self._adviser.log_warnings(told)
        # A model that is still on its way has no score yet, so advice about its weights would be wrong.
        if idle and not unfixed and told.receipts:
            self._adviser.log_weights(told, [weight.positives for weight in told.weights])

    def _compare(self, model: int, shards: Iterable[int]) -> tuple[list[Verdict], int | None]:
        """Whether the model fits in each of these shards, and the incarnation on which that depends, if any."""
        known = self._known()
        now = MadeFor.of(known)
        record = self._backlog.made_for(model, now)
        verdicts = [record.part(shard=shard).compare(now) for shard in shards]
        return verdicts, now.incarnation if appended(known.description) else None

    def _number(self, unfixed: list[sqlite3.Row]) -> Any:
        """Has the cluster settle their revisions. Its answer also has the site's status."""
        models = [_declaration(m, m["revision"]) for m in unfixed]
        asked = {"above": self._backlog.highest_fixed(), "models": models}
        params = {"parent": "above", "made": ",".join(map(_made, unfixed)), "clock_ms": time.time_ns() // 1_000_000}
        answer = self._link.ask("POST", "/models", params=params, json=asked).json()
        self._backlog.fix(zip(unfixed, answer["models"], strict=True))
        return answer

    def _declare_again(self) -> None:
        """A restored cluster may have forgotten which models do not learn. Their revisions stay as they are."""
        if not self._must_declare_again():
            return
        incarnations = self._spool.note("histories")
        models = [_declaration(m, m["asked"]) for m in self._backlog.to_declare_again(revisions.AT_ONCE)]
        if models and _is_level_0(self._link.ask("GET", "/site").json()):  # a restore can have changed the level
            with suppress(RefusedError):  # their uploads will be told why
                self._link.ask("POST", "/models", json={"above": 0, "models": models})
        self._spool.remember("declared_in", incarnations)

    def _is_hopeless(self, model: sqlite3.Row) -> bool:
        s = self._status
        return s["withdrawn"] or not s["oldest_accepted"] <= model["generation"] <= s["generation"]

    def _look_up(self, model: sqlite3.Row) -> bool:
        """Settles uploads without sending them: a lookup is a thirtieth of the bytes."""
        hopeless = self._is_hopeless(model)
        uploads = self._backlog.to_look_up(model["id"], _LOOKUPS, hopeless=hopeless)
        if not uploads:
            return False
        lines = self._link.ask("POST", "/lookups", **lookups(uploads)).json()["answers"]
        if self._settle(uploads, lines) and hopeless:
            self._status_at = -math.inf  # it has changed
        return True

    def _settle(self, uploads: list[Upload], lines: list[dict[str, Any]]) -> list[Upload]:
        """Saves the answers to a lookup, and returns the uploads that are to be sent."""
        answers: list[tuple[Upload, dict[str, Any]]] = []
        not_received = []
        for upload, line, verdict in zip(uploads, lines, self._judge(uploads), strict=True):
            answer = _in_view_of(verdict, line.get("receipt") or line["refusal"])
            # future_generation is final here: the model is not sent, and claims a consensus that does not exist.
            if is_verdict(answer) or answer["reason"] == "future_generation":
                answers.append((upload, answer))
            elif answer["reason"] != "not_received":
                raise UnreachableError(f"a lookup was put off: {answer['reason']}", answer["retry_after_ms"] / 1000)
            elif not upload.bodiless:
                not_received.append(upload)
            elif (successor := self._backlog.successor(upload)) is None:
                answers.append((upload, _NOT_IN_SPOOL))
            elif successor["aside"]:  # a delayed copy could count until the successor does, so it waits with that
                answers.append((upload, json.loads(successor["aside"])))
            else:
                not_received.append(upload)
        if not_received:
            self._barred.clear()
        self._save(answers, not_received)
        self._saved.set()
        return not_received

    def _judge(self, uploads: list[Upload]) -> list[Verdict]:
        """They are of one model. None is held back or given up by a description that may be out of date."""
        if not uploads:
            return []
        model, shards = uploads[0].model, [upload.shard for upload in uploads]
        if any(verdict.fit is not Fit.FITS for verdict in self._compare(model, shards)[0]):
            self._describe()
        return self._compare(model, shards)[0]

    def _send_next(self, models: list[sqlite3.Row]) -> bool:
        """Uploads go oldest first. But a generation has few scores, so the newest model has its score before all."""
        sendable = [model for model in models if model["sendable"] and not self._is_hopeless(model)]
        if not sendable or self._attended_until < _clock.now() < self._gathers_until:
            return False
        newest = sendable[-1]
        return self._score_for(newest) or any(
            self._score_for(m) or self._send_uploads(m, is_last=m is newest) for m in sendable
        )

    def _score_for(self, model: sqlite3.Row) -> bool:
        """Offers the predictions whose score this model is to have. False if there is no need."""
        source = self._backlog.to_score_for(model["id"])
        if source is None or (self._is_hopeless(source) and not self._may_have_inherited(model, source)):
            return False
        generation = self._status["generation"]
        self._inherited_in = {earlier: when for earlier, when in self._inherited_in.items() if when >= generation}
        if source["id"] in self._inherited_in or source["id"] in self._barred:
            return False
        (verdict,), checked_in = self._compare(source["id"], [0])
        if verdict.fit is Fit.FITS:
            self._send_validation(source, checked_in)
        return verdict.fit is Fit.FITS

    def _may_have_inherited(self, model: sqlite3.Row, source: sqlite3.Row) -> bool:
        """Before a restore, a model that is still fresh may have had the score of one that is stale by now."""
        bound = self._status["generation"] - self._status["oldest_accepted"]
        return (self._spool.note("histories") or 0) > 1 and 0 < model["generation"] - source["generation"] <= bound

    def _send_uploads(self, model: sqlite3.Row, *, is_last: bool) -> bool:
        held_back = self._blocked.held_back(self._longest_pause_s())
        batch = max(self._lanes.room(), 1)
        uploads = self._backlog.take(model["id"], batch, held_back)
        verdicts, checked_in = self._compare(model["id"], (upload.shard for upload in uploads))
        # The others stay in doubt, so a lookup settles them: they may have counted before the exchange changed.
        fitting = [
            replace(u, checked_in=checked_in) for u, v in zip(uploads, verdicts, strict=True) if v.fit is Fit.FITS
        ]
        if fitting:
            self._lanes.send(fitting)
        if is_last and 0 < len(uploads) < batch:
            self._gathers_until = _clock.now() + max(_LINGER_S, self._link.window.gather_s)
        return bool(uploads)

    def _send_validation(self, model: sqlite3.Row, checked_in: int | None) -> None:
        """The model's uploads go ahead whatever the answer is: with its own score, an inherited one, or none."""
        revision = model["revision"]
        checksummed = self._backlog.validation(model["id"])
        if checksummed is None:
            return
        content = frame(len(model["positives"]), 0, revision, model["generation"], checksummed)
        path, origin = (
            f"/revisions/{revision}/validation",
            made_for(model["identity"], model["reference"], model["is_fixed"], checked_in),
        )
        predicted = {"set": model["validation_set"], "mark": str(model["validation_mark"] or 0)}
        began = _clock.now()
        try:
            answer = self._link.put(path, content, predicted, origin)
        except RefusedError as error:
            if error.reason in SET_ASIDE or waits_for_appending(error.args[0]):
                self._barred.add(model["id"])
                return
            if error.numbers.get("may_be_undone") and model["validation_set"] in (self._spool.note("sets") or ()):
                waiting = f"a restore has undone the validation set {model['validation_set']}"
                raise UnreachableError(f"{waiting}, and the operator has yet to give it again") from error
            log.warning("revision %d was not scored on the validation set: %s", revision, error)
            self._backlog.scored(model["id"])
            return
        self._link.pace.scored(_clock.now() - began)
        standing = parse_standing(answer.json())
        # The cluster learns a model's positives only from its uploads, which are still to come.
        self._adviser.log_weights(standing, model["positives"])
        if standing.scored_revision == revision:
            self._backlog.scored(model["id"])
            return
        # If some of its uploads are still waiting in a later generation, the model is offered again then.
        self._inherited_in[model["id"]] = max(standing.generation, self._status["generation"])
        self._adviser.log_inherited(revision, standing)

    def _recover(self, error: Exception) -> None:
        """Lets the open lanes end, then pauses. The next step asks for the status and looks up what is in doubt."""
        errors = [error]
        if isinstance(error, SilenceError):  # the other lanes lead to the same node
            self._abandon_lanes()
        try:
            while self._lanes.open and not self._closed.is_set():
                self.wake.wait(_POLL_S)
                self.wake.clear()
                answers, failures = self._lanes.collect()
                errors += failures
                self._save(answers)
        except LogitxError as another:
            error = another
        if self._closed.is_set():
            return
        self._turn.give_up()  # another process may have a newer token, or a proxy that works
        self._link.window.carry_over()
        self._link.pace.cut(
            timed_out=any(isinstance(e, SilenceError) for e in errors),
            was_refused=any(isinstance(e, OverloadedError) for e in errors),
        )
        self._status_at = -math.inf
        self._failures += 1
        if isinstance(error, UnreachableError):
            log.log(logging.INFO if self._failures == 1 else logging.DEBUG, "will try again: %s", error)
        elif str(error) != str(self.fault):
            log.error("cannot send: %s", error, exc_info=None if isinstance(error, LogitxError) else error)
        self.fault = None if isinstance(error, UnreachableError) else error
        self._saved.set()
        self._pause(max((e.wait_s for e in errors if isinstance(e, UnreachableError)), default=0.0))

    def _longest_pause_s(self) -> float:
        is_attended = _clock.now() < self._attended_until or self._turn.was_knocked()
        return _ATTENDED_BACKOFF_S if is_attended else _UNATTENDED_BACKOFF_S

    def _pause(self, least_s: float) -> None:
        began, draw = _clock.now(), chance.random()
        while True:
            now = _clock.now()
            left_s = began + least_s + backoff_s(self._failures, self._longest_pause_s(), draw) - now
            if left_s <= 0 or _clock.wait(self._closed, min(left_s, _POLL_S)):
                return


def _in_view_of(verdict: Verdict, answer: dict[str, Any]) -> dict[str, Any]:
    """The cluster's answer to a lookup, unless that leaves the upload to be sent and it does not fit."""
    is_open = answer.get("reason") in ("not_received", "unknown_shard", "leap")
    if verdict.fit is Fit.FITS or not is_open:
        return answer
    advice = REPEAT_CHANGES if verdict.fit is Fit.NOT_YET else "submit a new model, made for the exchange as it is now"
    return {"reason": verdict.reason, "detail": verdict.why, "next": advice, "final": verdict.fit is Fit.NEVER}


def _is_level_0(standing: dict[str, Any]) -> bool:
    """Such a cluster does not hear what uploads were made for, so the site has to see to that."""
    return "generation_proof" not in standing


def _made(model: sqlite3.Row) -> str:
    """What tells a re-imaged box's new work from an old image's. An earlier release did not note it."""
    facts = model["knew"], model["made_at_ms"]
    return "{}-{}".format(*facts) if all(fact is not None and 0 <= fact < 2**53 for fact in facts) else "0-0"


def _declaration(model: sqlite3.Row, provisional: int) -> dict[str, Any]:
    return {
        "id": revisions.model_id(model["run"], provisional),
        "revision": model["revision"],
        "generation": model["generation"],
        **({"fixed": True} if model["declared_fixed"] else {}),
    }
