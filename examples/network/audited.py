"""An exchange with audit labels, and sites that upload whole arrays to it."""

from __future__ import annotations

import time
from collections.abc import Iterable, Mapping
from contextlib import ExitStack
from pathlib import Path

import logitx
import numpy as np

from .cluster import Cluster
from .thin_lies import Array

CANARY = "canary"
CANARY_ITEMS = 4
TIMEOUT_S = 300


class AuditedExchange:
    """Its shards have the rows of `truth`, and those in `audited` have audit labels. The canary has one more."""

    def __init__(
        self, cluster: Cluster, name: str, validation: Array, truth: Array, items: int, audited: Array
    ) -> None:
        self.cluster, self.name, self.items = cluster, name, items
        self.shards = len(truth) // items
        self.classes = [f"c{c}" for c in range(truth.shape[1])]
        self._folder = cluster.create_exchange(
            name, self.classes, validation, shards=self.shards + 1, items_per_shard=items, window="5s"
        )
        self._stack = ExitStack()
        self.reader = self._stack.enter_context(logitx.Reader(cluster.enrol(name, "reader", "student")))
        self.sites: dict[str, logitx.Site] = {}
        canary_rows = np.c_[len(truth) + np.arange(CANARY_ITEMS), np.zeros((CANARY_ITEMS, len(self.classes)))]
        rows = np.r_[np.c_[audited, truth[audited]], canary_rows]
        table = self._table("audit", ["item", *self.classes], rows.astype(int))
        self.cluster.admin("exchange", "audit", "load", name, table, "--unchecked")  # made from the truth, by no hand
        self.enrol({CANARY: CANARY})

    def close(self) -> None:
        self._stack.close()

    def enrol(self, regions: Mapping[str, str]) -> None:
        """A site with no region is a hospital."""
        rows = [(name, "clinic" if region else "hospital", region) for name, region in regions.items()]
        table = self._table("sites", ["name", "kind", "region"], rows)
        self.cluster.admin("site", "import", table, "--exchange", self.name, "--out-dir", self._folder)
        for name in regions:
            self.sites[name] = self._stack.enter_context(logitx.Site(self._folder / f"{name}.json"))

    def score(self, name: str, validation_logits: Array) -> tuple[Array, Array]:
        """Returns the scale and the offset, in logits, that its later models inherit."""
        site, spare = self.sites[name], self.shards
        model = site.new_model(site.generation(), validation_logits=validation_logits)
        site.submit(model, spare, logits=np.tile(np.median(validation_logits, axis=0), (self.items, 1)))
        self._flush(site, 1)
        version = self.reader.version(spare)
        listed = next(receipt for receipt in version.receipts if receipt.site == name)
        calibration = self.reader.calibrations(version)[listed.calibration]
        return np.array(calibration.scale) / 16, np.array(calibration.offset) / 8

    def upload(self, name: str, logits: Array, shards: Iterable[int]) -> None:
        site, chosen = self.sites[name], list(shards)
        model = site.new_model(site.generation())
        for shard in chosen:
            site.submit(model, shard, logits=logits[shard * self.items :][: self.items])
        self._flush(site, len(chosen))

    def mute(self, name: str, c: int, *, undo: bool = False) -> None:
        self.cluster.admin("site", "mute", name, "--exchange", self.name, "--class", self.classes[c], f"--undo={undo}")

    def muted(self, name: str) -> Array:
        """For each class."""
        return np.isin(self.classes, [mute.name for mute in self.sites[name].standing().mutes])

    def await_audit(self) -> None:
        """Between two mutes of a site that lies on purpose, the audit has been round all shards."""
        canary = self.sites[CANARY]
        for c in (0, 1):
            model = canary.new_model(canary.generation(), positives=8 * (np.arange(len(self.classes)) == c))
            canary.submit(model, self.shards, logits=np.full((self.items, len(self.classes)), 16.0))
            self._flush(canary, 1)
            deadline = time.monotonic() + TIMEOUT_S
            while not self.muted(CANARY)[c]:
                if time.monotonic() > deadline:
                    raise RuntimeError(f"the audit of {self.name} has not muted a crude liar")
                time.sleep(0.2)
            self.mute(CANARY, c, undo=True)

    def _flush(self, site: logitx.Site, uploads: int) -> None:
        answers = site.flush(timeout_s=TIMEOUT_S)
        if [type(answer) for answer in answers] != [logitx.Receipt] * uploads:
            raise RuntimeError(f"{uploads} uploads to {self.name} got {answers[:3]} and {len(answers[3:])} more")

    def _table(self, name: str, headings: Iterable[str], rows: Iterable[Iterable[object]]) -> Path:
        path = self._folder / f"{name}.csv"
        path.write_text("".join(",".join(map(str, row)) + "\n" for row in [headings, *rows]))
        return path
