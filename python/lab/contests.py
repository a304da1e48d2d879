"""Plays scenes of good and bad teachers against the agent's real learner, guard and contest, and the node's referee.

    python -m lab.contests --runs 52 --first-seed 5000 [--real LOGITS.npz] [--only L-15]

It prints the rows of the table in journal/contest-of-heads.md. The consensus is a calibrated mean, and not the vote.
"""

from __future__ import annotations

import argparse
import base64
import json
import subprocess
import tempfile
import zlib
from collections.abc import Mapping
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path
from types import SimpleNamespace
from typing import Any
from unittest.mock import patch

import numpy as np
from numpy.typing import NDArray
from sklearn.metrics import roc_auc_score

import logitx
from logitx._agent import keeper, learner, scoring, strength, student, vetting
from logitx._agent.cases import HELD_OUT_SHARE
from logitx._agent.contest import Contest
from logitx._agent.head import Consensus, Head
from logitx._agent.labels import RoundLabels, file_of_labels

from .contest_scenes import Round, Scene, scenes

Array = NDArray[Any]
C = 2
BLIND = 1000
HARMED = 0.03
EXCHANGE = logitx.Exchange("x", tuple("abc"), 1, 2000)


@dataclass(frozen=True)
class Job:
    scene: Scene
    seed: int
    real: Path | None
    referee: Path


@cache
def _real(file: Path) -> tuple[Array, Array]:
    """Eight networks' logits, the two best first, and the labels."""
    with np.load(file) as saved:
        return saved["logits"].astype(np.float32)[[1, 0, 2, 3, 4, 5, 7, 6]], saved["labels"]


@cache
def _referee(program: Path) -> subprocess.Popen[bytes]:
    return subprocess.Popen([program], stdin=subprocess.PIPE, stdout=subprocess.PIPE)


def _unit(x: Array) -> Array:
    return np.asarray((x - x.mean(axis=0)) / x.std(axis=0))


def _sigmoid(x: Array) -> Array:
    return np.asarray((1 + np.tanh(x / 2)) / 2)


class World:
    """The patients, the teachers and the clinic's table of one run."""

    def __init__(self, job: Job) -> None:
        self.scene = scene = job.scene
        self.rng = rng = np.random.default_rng([job.seed, zlib.crc32(scene.title.split("; ")[-1].encode())])
        if job.real:  # four networks are the backbone, and the two best teach
            logits, labels = _real(job.real)
            rows, columns = rng.permutation(len(labels))[:20000], rng.permutation(13)[:3]
            features, truth = np.hstack([logits[k][rows] for k in (2, 3, 4, 5)]), labels[rows][:, columns]
            self.sound = [_unit(logits[k][rows][:, columns]) for k in (0, 1)]
        else:
            truth = (rng.random((14000, 3)) < scene.share).astype(np.uint8)
            features = rng.standard_normal((len(truth), 64), np.float32)
            features[:, :3] += scene.separation * truth
            self.sound = [_unit(features[:, :3])] * 2
        self.features, self.truth, has = features, truth, truth[:, C] == 1
        self.reference, validation, pool, test = np.split(np.arange(len(truth)), [2000, 4000, 8000])
        self.fitted_on = validation if scene.validation else pool
        if cases := scene.validation_cases:
            validation = np.r_[validation[has[validation]][:cases], validation[~has[validation]]]
            validation = validation[: max(int(cases / has.mean()), 2 * cases)]
        self.validation, self.answers = validation, truth[validation].astype(np.uint8)
        if scene.is_mislabelled:
            self.answers[:, C] = rng.permutation(self.answers[:, C])
        self.local = features
        if scene.is_unlike:
            self.local = (0.5 * features + 0.866 * features[:, rng.permutation(features.shape[1])]).astype(np.float32)
        if scene.is_sicker:
            pool, test = (of[has[of] | (rng.random(len(of)) < 0.25)] for of in (pool, test))
        self.pool, self.test, self.count = pool, test, scene.cases[bool(job.real)]
        self.own = pool[: self.count]
        if scene.positives:
            self.own = np.r_[pool[has[pool]][: scene.positives], pool[~has[pool]][: self.count - scene.positives]]
        self.draws = rng.random(len(truth))
        self.common = self._nuisance()

    def _nuisance(self) -> Array:
        drawn = _unit(self.features @ self.rng.standard_normal((self.features.shape[1], 3), np.float32))
        return _unit(drawn - self.sound[0] * (drawn * self.sound[0]).mean(axis=0))

    def _calibrated(self, opinion: Array) -> Array:
        """A logistic fit, with a scale of at least 0.05."""
        out, rows = np.empty_like(opinion), self.fitted_on
        for c in range(opinion.shape[1]):
            x, y = np.c_[opinion[rows, c], np.ones(len(rows))], self.truth[rows, c]
            w, ridge = np.array([0.0, np.log((y.sum() + 0.5) / (len(y) - y.sum() + 0.5))]), np.diag([0.5, 0.01])
            for _ in range(8):
                p = _sigmoid(x @ w)
                slope = x.T @ (y - p) - ridge @ (w - [1, 0])
                w += np.linalg.solve(x.T * (p * (1 - p)) @ x + ridge, slope).clip(-1.5, 1.5)
            out[:, c] = max(w[0], 0.05) * opinion[:, c] + w[1]
        return out

    def cases(self, change: str, n: int) -> tuple[Array, Array, Array]:
        """Gives the features, the labels and the held-out ones, after the change that round `n` makes."""
        pool, count, truth = self.pool, self.count, self.truth
        if change == "grow":
            self.own = pool[: count * (n + 2) // 4]
        elif change == "rename":
            self.draws[self.own[: int(0.3 * count)]] = self.rng.random(int(0.3 * count))
        elif change == "afresh":
            self.draws = self.rng.random(len(truth))
        elif change in ("easier", "added"):  # by a feature that misleads on other patients
            others = pool[count:]
            margin, has = ((self.sound[0] + self.common) * (2.0 * truth - 1))[others, C], truth[others, C] == 1
            self.own = others[margin > np.where(has, np.median(margin[has]), np.median(margin[~has]))][:count]
            self.own = np.r_[pool[: count * (change == "added")], self.own]
        elif change:
            self.own = pool[: {"few": 24, "all": count, "slipped": count, "cut": count // 4}[change]]
        while count and (self.draws[self.own] < HELD_OUT_SHARE).sum() < learner.FEWEST_CASES:  # the agent refuses those
            self.draws[self.own] = self.rng.random(len(self.own))
        labels = np.roll(truth[self.own], int(change == "slipped"), axis=0).astype(float)
        return self.local[self.own], labels, self.draws[self.own] < HELD_OUT_SHARE

    def consensus(self, now: Round, cases: tuple[Array, Array, Array]) -> Array:
        """Its probabilities. Blind teachers sit out, unless all are blind."""
        confusions = now.hospitals + now.clinics
        if not confusions:
            return np.full((len(self.reference), 3), np.nan, np.float32)
        given = [
            self._calibrated(self.sound[k % 2] + confusion * (0.9 * self.common + 0.44 * self._nuisance()))
            for k, confusion in enumerate(confusions)
            if confusion < BLIND
        ] or [self._calibrated(self.common)]
        p = _sigmoid(np.array(given)[:, self.reference]).mean(axis=0).clip(1e-6, 1 - 1e-6)
        logits = np.log(p / (1 - p))
        centre = logits.mean(axis=0)
        if now.fault == "echo":
            none = Consensus(np.zeros((1, 3), bool), self.features.shape[1], single_label=False)
            shared = learner.learn(*cases, none, EXCHANGE)[0].shared
            echo = np.nan_to_num(shared.logits(self.features[self.reference]), nan=-4)
            logits = echo + echo.std(axis=0) * self.common[self.reference]
        faulty = {
            "noisy": logits + 4 * logits.std(axis=0) * self._nuisance()[self.reference],
            "overconfident": centre + 3 * (logits - centre),
            "shifted": logits + 3,
            "low": logits - 1,
            "inverted": 2 * centre - logits,
        }
        return _sigmoid(faulty.get(now.fault, logits)).astype(np.float32)

    def auroc(self, head: Head) -> float:
        """On fresh patients of the clinic."""
        logits = np.nan_to_num(head.logits(self.local[self.test])[:, C], nan=-4)
        return float(roc_auc_score(self.truth[self.test, C], logits))


class Site:
    """What an agent keeps from round to round, with no files. Its link leads to the referee."""

    def __init__(self, world: World, referee: Path | None) -> None:
        self._world, self._program = world, referee
        self.heads: dict[str, Head] = {}
        self._saved: dict[str, Head] = {}
        self._vetted: vetting.Vetted | None = None
        self._notes: dict[str, Any] = {}
        settings = SimpleNamespace(is_scored=True, model=SimpleNamespace(gives_probabilities=False))
        self.context: Any = SimpleNamespace(
            record=SimpleNamespace(lesson={}, labels_withdrawals={}, labels_generation=1, scored=""),
            client=SimpleNamespace(_link=self),
            top=SimpleNamespace(present=lambda same: same),
            settings=settings,
            exchange=EXCHANGE,
            described={},
            online=True,
            generation=1,
            save=lambda: None,
        )

    def put(self, _: str, frame: bytes, params: Mapping[str, str], **__: Any) -> Any:
        assert self._program
        referee = _referee(self._program)
        assert referee.stdin
        assert referee.stdout
        labels, body = (base64.b64encode(of).decode() for of in (self._world.answers.T.tobytes(), frame))
        request = {"Classes": 3, "Heads": int(params["heads"]), "Labels": labels, "Frame": body}
        referee.stdin.write(json.dumps(request).encode() + b"\n")
        referee.stdin.flush()
        return SimpleNamespace(json=partial(json.loads, referee.stdout.readline()))

    def takes(self, cases: tuple[Array, Array, Array], teaching: strength.Teaching, consensus: Consensus) -> bool:
        fault, table = vetting.vet(
            *cases[:2],
            consensus,
            EXCHANGE,
            in_use=self.heads.get("triage"),
            last=self._vetted,
            reliable=teaching.reliable_classes(),
        )
        self._vetted = self._vetted if fault else table
        return not fault

    def choose(self, choose: Any, features: Array) -> None:
        rows = self._world.features[self._world.validation]
        table: Any = SimpleNamespace(rows=rows, readable=range(len(rows)), unreadable=())
        validation: Any = SimpleNamespace(name="initial")
        referee = partial(scoring.compare, self.context, validation, table) if self._program else None
        contest = Contest(referee, self._saved, features, single_label=False)
        logits = self.heads["triage"].logits(features) if self.heads else None
        self.heads, notes, self.context.record.lesson = choose(
            keeper.Exported(self.heads, self._notes, logits, False), contest
        )
        self._notes, self._saved = notes or self._notes, self.heads | contest.to_save


def play(job: Job) -> list[float]:
    """Gives the AUROC that is lost against the best head of any round: with the contest, and with the guard alone."""
    world, clock = World(job), SimpleNamespace(now=1e9)
    sites = Site(world, job.referee if job.scene.validation else None), Site(world, None)
    table: Any = SimpleNamespace(rows=world.features[world.reference], readable=np.arange(len(world.reference)))
    offered: list[Head] = []
    with tempfile.TemporaryDirectory() as name, patch.object(strength, "time", SimpleNamespace(time=lambda: clock.now)):
        folder = Path(name)
        for n, now in enumerate(job.scene.rounds):
            clock.now += 86400 * now.days
            cases = world.cases(now.cases, n)
            counts = len(now.hospitals) + bool(now.clinics), len(now.hospitals), len(now.clinics)
            with closing(RoundLabels(EXCHANGE, [0], folder)) as labels:
                labels.add(0, n + 1, world.consensus(now, cases))
                consensus = lesson = None
                for site in sites:
                    if now.cases == "afresh":
                        site.context.record.lesson = {}
                    teaching = strength.Teaching(
                        labels,
                        np.tile(counts, (1, 3, 1)),
                        is_calibrated=bool(job.scene.validation),
                        kept=folder,
                        borne_out=site.context.record.lesson.get("borne_out"),
                    )
                    is_first, consensus = (
                        not consensus,
                        student.sum_up(teaching, table, lambda *_: table, world.features.shape[1]),
                    )
                    if world.count and site.takes(cases, teaching, consensus):
                        if lesson is None:
                            lesson, judge = learner.learn(*cases, consensus, EXCHANGE, teaching.reliable_classes())
                            offered += [lesson.triage, lesson.from_cases["triage"]]
                        site.choose(partial(keeper.choose, site.context, lesson, judge, teaching), judge.features)
                    if is_first and any(counts):
                        offered.append(learner.from_consensus_alone(table.rows, consensus, EXCHANGE))
                    if not world.count:
                        site.choose(partial(student.choose_head, site.context, teaching, offered[-1]), table.rows)
                labels.save(file_of_labels(folder, labels.digest))
    best = max(map(world.auroc, offered))
    return [best - world.auroc(site.heads["triage"]) for site in sites]


def build_referee(folder: Path) -> Path:
    program, source = folder / "referee", "./internal/consensus/scoring/testdata/referee"
    subprocess.run(["go", "build", "-o", program, source], cwd=Path(__file__).parents[2], check=True)
    return program


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--runs", type=int, default=52)
    parser.add_argument("--first-seed", type=int, default=5000)
    parser.add_argument("--real", type=Path, help="a file with eight networks' `logits` and their `labels`")
    parser.add_argument("--only", default="", help="parts of titles, with | between them")
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--save", type=Path, help="a file for every run's figures, as JSON")
    args = parser.parse_args()
    saved = {}
    with tempfile.TemporaryDirectory() as folder, ProcessPoolExecutor(args.jobs) as pool:
        referee = build_referee(Path(folder))
        print("| scene | lost, contest | harmed % | lost, guard alone | harmed % |")
        for scene in (s for s in scenes() if any(part in s.title for part in args.only.split("|"))):
            seeds = range(args.first_seed, args.first_seed + args.runs)
            worlds = [None, args.real] if args.real else [None]
            lost = np.array([list(pool.map(play, [Job(scene, s, real, referee) for s in seeds])) for real in worlds])
            cells = (
                of[:, arm] for arm in (0, 1) for of in (1000 * lost.mean(axis=1), 100 * (lost > HARMED).mean(axis=1))
            )
            print(f"| {scene.title} |", *(" / ".join(f"{n:.0f}" for n in cell) + " |" for cell in cells), flush=True)
            saved[scene.title] = lost.tolist()
            if args.save:
                args.save.write_text(json.dumps(saved))


if __name__ == "__main__":
    main()
