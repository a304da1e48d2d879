"""`logitx-site predict`: a row of CSV for each patient's file, of those that are named or that come into a folder."""

from __future__ import annotations

import argparse
import io
import itertools
import os
import sys
import time
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import closing
from pathlib import Path

from .._database import Turn
from .._errors import LogitxError
from .._exchange import Credentials
from . import settings as settings_file
from . import table
from .folders import Tree
from .function import EndedError
from .history import History
from .models import ModelChangedError
from .patients import NoExamplesError, Score, Scorer
from .problems import ProblemError, printable
from .settings import ExchangeSettings, Settings

_POLL_S = 0.5
_STEADY_S = 2.0
"""A file that has not changed for so long is taken to be whole. If it changes later, it is scored again."""
_REST = 10
"""A watch rests at least so many times as long as it took to look at the folders."""
_RECENT = 100
"""So many of the files that were last scored are looked at in every poll, since their copy may only have stalled."""
_CHANGES = 3


def obey(top: Settings, arguments: argparse.Namespace) -> bool:
    """Returns whether every file has got a score."""
    if bool(arguments.files) == bool(arguments.watch):
        raise ProblemError("Name the files to score, or one folder with --watch.")
    if arguments.out and not arguments.watch:
        raise ProblemError("--out is for --watch. To save these scores, end the command with: > scores.csv")
    if isinstance(sys.stdout, io.TextIOWrapper) and sys.stdout.encoding.lower() in ("ascii", "ansi_x3.4-1968"):
        sys.stdout.reconfigure(encoding="utf-8")  # as files' names are taken to be, whatever the locale
    with closing(_Model(top, settings_file.chosen(top, arguments.exchange))) as model:
        if arguments.watch:
            _watch(model, arguments.watch, arguments.out or model.default_table())
        return _print_rows(model, arguments.files)


def _print_rows(model: _Model, named: Sequence[Path]) -> bool:
    has_failed, classes = False, model.scorer.classes
    print(table.line(table.headings(classes)), flush=True)
    for path in itertools.chain.from_iterable(Tree(one, _say).all() if _opens(one) else [one] for one in named):
        times, stamp = table.times_of(path), table.stamp_of(path)
        try:
            score = model.score(path)
        except NoExamplesError as error:
            score = Score(error=str(error))
        if table.times_of(path) != times:
            score = Score(error=f"{path} changed while it was being read")
        print(table.line(table.cells(path, classes, score, model.scorer.digest, stamp)), flush=True)
        if score.error:
            _say(score.error)
            has_failed = True
    return not has_failed


def _opens(folder: Path) -> bool:
    try:
        os.scandir(folder).close()
    except (OSError, ValueError):
        return False
    return True


def _say(sentence: str) -> None:
    print(printable(sentence), file=sys.stderr)


class _Model:
    """Follows the settings and the agent, which may replace the model at any moment."""

    def __init__(self, top: Settings, settings: ExchangeSettings) -> None:
        self._top, self._settings = top, settings
        self._name = Credentials.load(settings.credentials).exchange.name
        self.scorer = self._loaded(top, settings)

    @staticmethod
    def _loaded(top: Settings, settings: ExchangeSettings) -> Scorer:
        for _ in range(_CHANGES):
            try:
                return Scorer(top, settings)
            except ModelChangedError:
                continue
        return Scorer(top, settings)

    def close(self) -> None:
        self.scorer.close()

    def _renew(self) -> None:
        """It raises for as long as the present settings and files give no model."""
        top, settings = self._top, self._settings
        if top.has_changed():
            top = settings_file.load(top.file)
            settings = settings_file.chosen(top, self._name)
        if top is not self._top or not self.scorer.is_current():
            earlier, self.scorer = self.scorer, self._loaded(top, settings)
            self._top, self._settings = top, settings
            earlier.close()

    def score(self, path: Path) -> Score:
        """A function that ends twice on one file is taken to fail on that file."""
        has_ended = False
        for _ in range(_CHANGES):
            self._renew()
            try:
                return self.scorer.score(path)
            except ModelChangedError as error:
                failure: ProblemError = error
            except EndedError as error:
                if has_ended:
                    return Score(error=f"{path} cannot be scored. {error}")
                has_ended, failure = True, error
        raise failure

    def foreign_models(self) -> Callable[[table.Model], bool]:
        """Gives a test of whether a model is another exchange's. One file may have the functions of several."""
        others = [x for x in self._top.exchanges if x != self._settings]
        foreign = _digests_of(others) - _digests_of([self._settings]) if others else set()
        classes = {*self.scorer.classes, *Credentials.load(self._settings.credentials).exchange.classes}
        return lambda model: model.digest in foreign or classes.isdisjoint(model.classes)

    def default_table(self) -> Path:
        """`predictions.csv` stays with the exchange that has begun it, and is otherwise the first one's."""
        plain, own = (self._top.file.with_name(f"{prefix}predictions.csv") for prefix in ("", f"{self._name}-"))
        if len(self._top.exchanges) == 1 or own.exists():
            return own if own.exists() else plain
        last = table.last_model_in(plain)
        is_free = not self.foreign_models()(last) if last else self._settings == self._top.exchanges[0]
        return plain if is_free else own


def _digests_of(exchanges: Sequence[ExchangeSettings]) -> set[str]:
    return {entry.get("digest", "") for x in exchanges for entry in History(x).entries(None)}


def _watch(model: _Model, folder: Path, out: Path) -> None:
    if not folder.is_dir():
        raise ProblemError(f"{folder} is no folder.")
    with closing(Turn(out.with_name(f".{out.name}.lock"))) as lock:
        if not lock.take():
            raise ProblemError(f"Another `logitx-site predict` is already writing {out}. Name another file with --out.")
        watch, told = _Watch(model, folder.resolve(), table.Table(out, model.foreign_models())), ""
        while True:
            try:
                rest_s = watch.poll()
                told = ""
            except BrokenPipeError:
                raise
            except (LogitxError, OSError) as error:  # a share may be away, or the model be about to be mended
                rest_s = _STEADY_S
                if str(error) != told:
                    _say(f"Nothing is scored for now: {(told := str(error))}")
            time.sleep(rest_s)


class _Watch:
    def __init__(self, model: _Model, folder: Path, rows: table.Table) -> None:
        self._model, self._folder, self._table = model, folder, rows
        self._tree = Tree(folder, _say)
        self._waiting: dict[Path, tuple[str, float]] = {}
        """The files that may need a row, with their times and since when they have had those."""
        self._recent = deque[Path](maxlen=_RECENT)
        self._shown: Sequence[str] = ()
        self._told = ""

    def poll(self) -> float:
        """Returns how long to rest."""
        if self._table.renew():
            self._tree = Tree(self._folder, _say)
        began = time.process_time()
        come = self._tree.new()
        rest_s = max(_POLL_S, 0 if come else _REST * (time.process_time() - began))
        for path in itertools.chain(come, self._recent, self._tree.some()):
            if path not in self._waiting and not self._table.has(path, times := table.times_of(path)):
                self._waiting[path] = times, time.monotonic()
        # A backup by hard links can put every old file here, so those come last, and get a moment in each poll.
        known = [*filter(self._table.knows, self._waiting)]
        for path in [path for path in self._waiting if not self._table.knows(path)]:
            self._try(path)
        until = time.monotonic() + _STEADY_S
        for path in itertools.takewhile(lambda _: time.monotonic() < until, known):
            self._try(path)
        return rest_s

    def _try(self, path: Path) -> None:
        """The file goes on waiting unless it has its row, or has gone."""
        times, since = self._waiting[path]
        if not os.path.lexists(path) or self._table.is_own(path):
            del self._waiting[path]
        elif (present := table.times_of(path)) != times:
            self._waiting[path] = present, time.monotonic()
        elif time.monotonic() - since >= _STEADY_S:
            stamp = table.stamp_of(path)
            is_done = self._table.has(path, times) or self._table.has_content(path, stamp)
            if is_done or self._add_row(path, times, stamp):
                del self._waiting[path]
            else:
                self._waiting[path] = self._waiting.pop(path)[0], time.monotonic()

    def _add_row(self, path: Path, times: str, stamp: str) -> bool:
        try:
            score = self._model.score(path)
        except NoExamplesError as error:  # other kinds of file may need none
            if str(error) != self._told:
                self._told = str(error)
                _say(f"{path} waits, and so do others like it. {error}")
            return False
        if table.times_of(path) != times:
            return False
        scorer = self._model.scorer
        row = table.cells(path, scorer.classes, score, scorer.digest, stamp)
        self._table.add(table.headings(scorer.classes), row)
        self._recent.append(path)
        if self._shown != scorer.classes:
            self._shown = scorer.classes
            print(table.line(table.headings(scorer.classes)))
        print(table.line(row), flush=True)
        return True
