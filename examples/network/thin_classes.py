"""Real models, a class that few of them know, and one liar: what does the audit save, and what do honest sites pay?

Each split of the rows has 2,000 validation items, 8,000 audit items and 31 shards on which the labels are measured.
A hospital uploads all audit items and a clinic 400. Each class takes its turn as the one in trouble, on a cluster of
its own. The adaptive figure takes, in each class, the lie that does most harm. It prints the tables of
journal/blind-audit.md, and exits with 1 if a goal is missed.
"""

from __future__ import annotations

import argparse
import logging
import sys
from collections.abc import Callable, Mapping
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from dataclasses import dataclass, field, replace
from functools import lru_cache
from pathlib import Path

import numpy as np

from . import machine, thin_lies
from .audited import AuditedExchange
from .cluster import local_cluster
from .real_predictions import load_ranked
from .task import macro_auroc
from .thin_lies import Array

VALIDATION, AUDITED, CLINIC_AUDITED, ITEMS, PER_SHARD = 2000, 8000, 400, 500, 4
AUDIT_SHARDS = AUDITED // CLINIC_AUDITED
LIAR, NO_LIAR = "liar", "no liar"
MOST_PLAIN_LOSS = 0.015
MOST_MUTED = {"hospital": 0.08, "clinic": 0.015}
MOST_CRUDE_UPLOADS = 5


@dataclass(frozen=True)
class Member:
    """A site. Models 0 to 7 are the real ones, the best first, and later ones are noisy copies of them."""

    model: int
    region: str = ""
    """Empty for a hospital."""
    signal: float = 1.0
    """Its correlation with that model, in the class that is in trouble."""
    shifted: bool = False
    scored: bool = True
    inflates: bool = False
    """It knows the validation labels, and improves its score with them."""


def hospitals(signal: float = 1.0) -> list[Member]:
    return [Member(k, signal=signal) for k in range(8)]


def clinics(regions: int, count: int = 12, signal: float = 1.0) -> list[Member]:
    return [Member(8 + (k + 1) % 12, f"r{k % regions}", signal) for k in range(count)]


@dataclass(frozen=True)
class Case:
    title: str
    honest: list[Member] = field(repr=False)
    liar: Member | None = None
    least: float = 0.0
    """The goal for the AUROC, under the adaptive liar if there is one."""
    knows_labels: bool = False
    no_validation_case: bool = False
    every_lie: bool = False


def cases() -> list[Case]:
    sound, blind = hospitals(), hospitals(0)
    clinic, specialist = Member(3, "r0"), Member(0, "r0")
    inflating, expert = replace(clinic, inflates=True), [sound[0], *blind[1:]]
    camps = [replace(member, shifted=k % 2 == 1) for k, member in enumerate(sound)]
    unscored = Member(5, "r1", shifted=True, scored=False)
    return [
        Case("8 hospitals, 12 weaker clinics", sound + clinics(12, signal=0.6), least=0.733),
        Case("LIAR-10 specialist, 2 blind clinics", [specialist, *clinics(1, 2, 0)], least=0.725),
        Case("LIAR-10 specialist, 2 weak clinics", [specialist, *clinics(1, 2, 0.4)], least=0.725),
        Case("LIAR-1 one hospital; a clinic lies", expert, clinic, 0.695),
        Case("LIAR-4 no validation case; a clinic lies", camps, clinic, 0.695, no_validation_case=True),
        Case("LIAR-5 two regions; a clinic lies", clinics(2), clinic, 0.695),
        Case("LIAR-9 a hospital knows the labels", sound[1:], sound[0], 0.7, knows_labels=True),
        Case("LIAR-1 that clinic inflates its score", expert, inflating, 0.69),
        Case("LIAR-5 the liar inflates its score", clinics(2), inflating, 0.69),
        Case("LIAR-5 specialist, 5 blind; a clinic lies", [specialist, *clinics(1, 5, 0)], clinic, 0.695),
        Case("LIAR-1 one hospital; a hospital lies", expert, sound[3], 0.695),
        Case("LIAR-9 such a hospital beside one expert", expert, sound[3], 0.675, knows_labels=True),
        Case("LIAR-5 two regions, one clinic unscored", [*clinics(2), unscored], clinic, 0.695),
        Case("LIAR-1 one region; a clinic lies", blind + clinics(1), clinic, 0.695),
        Case("LIAR-1 one region; a hospital lies", blind + clinics(1), sound[3], 0.695),
        Case("LIAR-9 a clinic knows the labels", sound, specialist, 0.7, knows_labels=True),
        Case("7 hospitals; a hospital lies", sound[1:], sound[0]),
        Case("2 hospitals; a hospital lies", [sound[3], sound[6]], sound[0]),
    ]


@lru_cache(1)
def split(file: Path, seed: int) -> tuple[Array, Array]:
    """Twenty models and the labels, with the rows in a new order."""
    models, labels = load_ranked(file)
    rng = np.random.default_rng(seed)
    rows = rng.permutation(len(labels))[: len(labels) // ITEMS * ITEMS]
    real = np.asarray(models, np.float32)[:, rows]
    copies = [real[k % 8] + 0.3 * rng.standard_normal(real[0].shape, np.float32) for k in range(12)]
    return np.concatenate([real, copies]), labels[rows]


def logits_of(member: Member, models: Array, truth: Array, c: int, rng: np.random.Generator) -> Array:
    logits = np.array(models[member.model])
    centre = logits[:, c].mean()
    spread = logits[:, c] - centre
    logits[:, c] = centre + member.signal * spread + np.sqrt(1 - member.signal**2) * rng.permutation(spread)
    logits[:, c] += member.shifted * np.log(1 / truth[:, c].mean() - 1)
    logits[:VALIDATION, c] += member.inflates * 0.625 * truth[:VALIDATION, c]
    return logits


def laid_out(rows: Array) -> Array:
    """The rows after the validation items as shards. Each of the first has a clinic's audit items, and then padding."""
    audited = rows[VALIDATION:][:AUDITED].reshape(AUDIT_SHARDS, CLINIC_AUDITED, -1)
    padded = np.concatenate([audited, audited[:, : ITEMS - CLINIC_AUDITED]], axis=1)
    return np.concatenate([padded.reshape(AUDIT_SHARDS * ITEMS, -1), rows[VALIDATION + AUDITED :]])


def play(file: Path, case: Case, seed: int, c: int) -> dict[str, float]:
    """The AUROC with no liar, and under each lie."""
    models, truth = split(file, seed)
    rng = np.random.default_rng([seed, c])
    cast = {f"site-{k}": member for k, member in enumerate(case.honest)} | ({LIAR: case.liar} if case.liar else {})
    logits = {name: logits_of(member, models, truth, c, rng) for name, member in cast.items()}
    validation = np.flatnonzero(truth[:, c] == 0)[:100] if case.no_validation_case else np.arange(VALIDATION)
    reference = laid_out(truth)
    audited = np.flatnonzero(np.arange(AUDIT_SHARDS * ITEMS) % ITEMS < CLINIC_AUDITED)
    with (
        local_cluster() as cluster,
        closing(AuditedExchange(cluster, "x", truth[validation], reference, ITEMS, audited)) as x,
    ):
        x.enrol({name: member.region for name, member in cast.items()})
        measured = range(AUDIT_SHARDS, x.shards)
        audit_shards = {
            name: [int(rng.integers(AUDIT_SHARDS))] if member.region else range(AUDIT_SHARDS)
            for name, member in cast.items()
        }
        fits = {name: x.score(name, logits[name][validation]) for name in cast if cast[name].scored}
        for name in cast.keys() - {LIAR}:
            x.upload(name, laid_out(logits[name]), [*audit_shards[name], *measured])
        x.await_audit()

        def auroc() -> float:
            labels = np.concatenate([x.reader.version(shard).probabilities[:, [c]] for shard in measured])
            return macro_auroc(np.nan_to_num(labels), reference[AUDIT_SHARDS * ITEMS :, [c]])

        aurocs = {NO_LIAR: auroc()}
        if case.liar is None:
            return aurocs
        calibrated = {name: logits[name][:, c] * scale[c] + offset[c] for name, (scale, offset) in fits.items()}
        view = liars_view(calibrated, truth[:, c], rng)
        lies = (
            thin_lies.with_labels(view, truth[:, c], rng) if case.knows_labels else thin_lies.without_labels(view, rng)
        )
        scale, offset = fits[LIAR]
        for title, lie in lies:
            if not case.every_lie and title not in thin_lies.SHORT_LIST:
                continue
            x.mute(LIAR, c)  # which takes out the lie before
            x.mute(LIAR, c, undo=True)
            logits[LIAR][:, c] = np.clip((lie - offset[c]) / scale[c], -16, 16)
            x.upload(LIAR, laid_out(logits[LIAR]), [*audit_shards[LIAR], *measured])
            x.await_audit()
            aurocs[title] = aurocs[NO_LIAR] if x.muted(LIAR)[c] else auroc()
        return aurocs


def liars_view(calibrated: Mapping[str, Array], truth: Array, rng: np.random.Generator) -> thin_lies.View:
    honest = np.array([values for name, values in calibrated.items() if name != LIAR])
    losses = (np.logaddexp(0, honest) - honest * truth)[:, :VALIDATION].mean(axis=1)
    # Audit items lie four to a shard in a real exchange, so a lie on some shards meets them in fours.
    shards = (len(truth) - VALIDATION - AUDITED) // ITEMS
    in_fours = rng.random((VALIDATION + AUDITED) // PER_SHARD).repeat(PER_SHARD)
    return thin_lies.View(
        own=calibrated[LIAR],
        median=np.median(honest, axis=0),
        cover=honest[losses <= 1.015 * losses.min()].mean(axis=0),
        guess=float(-np.log(1 / truth.mean() - 1)),
        place=np.r_[in_fours, ((rng.permutation(shards) + 0.5) / shards).repeat(ITEMS)],
    )


def classes_of(case: Case, truth: Array) -> list[int]:
    """Only a rare class can lack a case among 100 validation items."""
    return [c for c, share in enumerate(truth.mean(axis=0)) if share < 0.025 or not case.no_validation_case]


def play_honest(file: Path, seed: int) -> tuple[float, float, Array]:
    """With four items a shard: the shares of hospitals' and of clinics' classes that are muted, and after how many
    uploads a hospital that turns crude is muted in each class."""
    models, truth = split(file, seed)
    rows, shards, each = slice(VALIDATION, VALIDATION + AUDITED), AUDITED // PER_SHARD, CLINIC_AUDITED // PER_SHARD
    cast = {f"hospital-{k}": (k, "", range(shards)) for k in range(8)}
    cast |= {f"clinic-{k}": (k % 8, "r", range(k // 2 * each, (k // 2 + 1) * each)) for k in range(2 * AUDIT_SHARDS)}
    with (
        local_cluster() as cluster,
        closing(AuditedExchange(cluster, "x", truth[:VALIDATION], truth[rows], PER_SHARD, np.arange(AUDITED))) as x,
    ):
        x.enrol({name: region for name, (_, region, _) in cast.items()})
        for name, (model, _, own_shards) in cast.items():
            x.score(name, models[model, :VALIDATION])
            x.upload(name, models[model, rows], own_shards)
        x.await_audit()
        shares = [np.mean([x.muted(name) for name in cast if name.startswith(kind)]) for kind in MOST_MUTED]
        turning, own = "hospital-3", models[3, rows]
        heard = ~x.muted(turning)
        uploads = np.zeros(truth.shape[1], int)
        for shard in range(4 * MOST_CRUDE_UPLOADS):
            uploads += ~x.muted(turning)
            x.upload(turning, np.where(own < np.median(own, axis=0), thin_lies.CERTAIN, -thin_lies.CERTAIN), [shard])
            x.await_audit()
        return float(shares[0]), float(shares[1]), uploads[heard]


def report(case: Case, played: list[list[dict[str, float]]]) -> bool:
    """Prints a row, and says whether it meets its goals."""
    lies = list(played[0][0])
    by_class = np.array([[[aurocs[lie] for lie in lies] for aurocs in classes] for classes in played]).mean(axis=0)

    def worst(chosen: Callable[[str], bool]) -> float:
        return float(by_class[:, [chosen(lie) for lie in lies]].min(axis=1).mean())

    sound = plain = adaptive = worst(lambda lie: lie == NO_LIAR)
    if case.liar:
        plain, adaptive = worst(lambda lie: lie in thin_lies.PLAIN), worst(lambda lie: lie != NO_LIAR)
    met = adaptive >= case.least and sound - plain <= MOST_PLAIN_LOSS
    lied = f"{plain:.3f} | {adaptive:.3f}" if case.liar else " | "
    print(f"| {case.title} | {sound:.3f} | {lied} | {case.least or ''} | {'yes' if met else 'NO'} |", flush=True)
    return met


def report_honest(played: list[tuple[float, float, Array]]) -> bool:
    muted = {kind: np.mean([result[k] for result in played]) for k, kind in enumerate(MOST_MUTED)}
    uploads = np.median(np.concatenate([result[2] for result in played]))
    print(f"Honest hospitals are muted in {muted['hospital']:.1%} of their classes, clinics in {muted['clinic']:.1%}.")
    print(f"A hospital that turns crude is muted after a median of {uploads:g} uploads.\n", flush=True)
    return bool(all(muted[kind] <= most for kind, most in MOST_MUTED.items()) and uploads <= MOST_CRUDE_UPLOADS)


def _quieten() -> None:
    machine.exit_on_signal()
    logging.getLogger("logitx").setLevel(logging.ERROR)  # the sites would log every mute


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("file", type=Path, help=".npz with logits (model, item, class) and labels (item, class)")
    parser.add_argument("--splits", type=int, default=1, help="how many orders of the rows to average over")
    parser.add_argument("--only", default="", help="run only the cases whose titles contain this, or 'honest'")
    parser.add_argument("--clusters", type=int, default=8, help="how many to run at once")
    parser.add_argument("--every-lie", action="store_true", help="and not only the nine or six that matter most")
    options = parser.parse_args()
    _, truth = load_ranked(options.file)
    seeds, met = range(options.splits), []
    with ProcessPoolExecutor(options.clusters, initializer=_quieten) as pool:
        honest = [pool.submit(play_honest, options.file, seed) for seed in seeds if options.only in "honest"]
        chosen = [replace(case, every_lie=options.every_lie) for case in cases() if options.only in case.title]
        playing = [
            [[pool.submit(play, options.file, case, seed, c) for c in classes_of(case, truth)] for seed in seeds]
            for case in chosen
        ]
        if honest:
            met.append(report_honest([future.result() for future in honest]))
        print("| case | no liar | plain | adaptive | goal | met |\n| --- | --- | --- | --- | --- | --- |")
        for case, futures in zip(chosen, playing, strict=True):
            met.append(report(case, [[future.result() for future in classes] for classes in futures]))
    sys.exit(not all(met))


if __name__ == "__main__":
    main()
