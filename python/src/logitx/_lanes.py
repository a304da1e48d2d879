"""Several requests of uploads open at once, so that a long round trip does not idle the link."""

from __future__ import annotations

import queue
import threading
import time
from http import HTTPStatus
from typing import Any

from ._backlog import Upload
from ._blocked import BlockedShards
from ._errors import OverQuotaError, UnreachableError
from ._frames import frame
from ._link import Link, is_verdict

Answered = tuple[Upload, dict[str, Any]]


class Lanes:
    """Only the network is used here. An answer that is dropped is found again by a lookup."""

    def __init__(self, link: Link, classes: int, wake: threading.Event, blocked: BlockedShards) -> None:
        self._link, self._classes, self._wake = link, classes, wake
        self._blocked = blocked
        self._events: queue.SimpleQueue[Answered | Upload | Exception | None] = queue.SimpleQueue()
        """An upload by itself is one whose shard is blocked. None is the end of a lane."""
        self.open = 0

    def send(self, uploads: list[Upload]) -> None:
        self.open += 1
        threading.Thread(target=self._run, args=(uploads,), name="logitx-lane", daemon=True).start()

    def collect(self) -> tuple[list[Answered], list[Exception]]:
        """The receipts and final refusals so far, and what went wrong."""
        answers, failures = [], []
        while not self._events.empty():
            event = self._events.get()
            if event is None:
                self.open -= 1
            elif isinstance(event, Exception):
                failures.append(event)
            elif isinstance(event, Upload):
                self._blocked.add(event.shard)
            else:
                self._blocked.answered(event[0].shard)
                answers.append(event)
        return answers, failures

    def _run(self, uploads: list[Upload]) -> None:
        try:
            self._deliver(uploads)
        except Exception as error:
            self._events.put(error)
        self._events.put(None)
        self._wake.set()

    def _deliver(self, uploads: list[Upload]) -> None:
        began, node = time.monotonic(), self._link.node
        frames = b"".join(frame(self._classes, u.shard, u.revision, u.generation, u.body) for u in uploads)
        unanswered, wait_s, why = dict(enumerate(uploads)), 0.0, "the response ended early"
        over_quota = None
        blocked = 0
        for line in self._link.upload(node, frames):
            answer, upload = line.get("receipt") or line.get("refusal", {}), unanswered.get(line.get("index", -1))
            if upload is None or (line["shard"], line["revision"]) != (upload.shard, upload.revision):
                why = f"an answer does not match its frame: {line}"
            elif is_verdict(answer):
                self._events.put((unanswered.pop(line["index"]), answer))
            elif answer.get("status") == HTTPStatus.SERVICE_UNAVAILABLE and "shard" in answer.get("numbers", {}):
                self._events.put(unanswered.pop(line["index"]))
                blocked += 1
            else:
                wait_s, why = max(wait_s, answer.get("retry_after_ms", 0) / 1000), answer["reason"]
                if why == "over_quota":
                    over_quota = answer
        if over_quota is not None:  # every node would say the same
            raise OverQuotaError(f"{over_quota['detail']}; {over_quota['next']}", wait_s)
        if unanswered:
            self._link.move_on(node)
            raise UnreachableError(f"{len(unanswered)} uploads have no answer yet: {why}", wait_s)
        if blocked == len(uploads):
            self._link.move_on(node)  # it may be only this node that cannot reach their owners
        self._link.pace.delivered(len(uploads), time.monotonic() - began)
