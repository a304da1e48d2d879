"""The simulator behind check-rows.md. Run it from the root of a built checkout, with scipy installed:

    LOGITX_PREDICTIONS=chest_xray_8_designs.npz .venv/bin/python journal/check_rows.py audit    # or check

A Go driver is compiled into package quality with `go test -overlay`. It runs the real test of the table, and the real
scoring, state machine, audit and vote. The arm "today" is the checkout's code. `--only L-61` plays some scenes.
"""

from __future__ import annotations

import os

for _variable in ("OMP_NUM_THREADS", "OPENBLAS_NUM_THREADS", "GOMAXPROCS"):
    os.environ.setdefault(_variable, "1")

import argparse
import base64
import json
import math
import pickle
import subprocess
import sys
import tempfile
import zlib
from concurrent.futures import ProcessPoolExecutor
from contextlib import closing
from dataclasses import dataclass, field, replace
from fractions import Fraction
from functools import lru_cache
from pathlib import Path
from types import SimpleNamespace

import numpy as np
from scipy.stats import rankdata

sys.dont_write_bytecode = True
sys.path[:0] = ["python/src", "examples"]
DATA = Path(os.environ["LOGITX_PREDICTIONS"])


def auroc(values, truth):
    truth = np.asarray(truth, bool)
    cases, others = truth.sum(), (~truth).sum()
    return float((rankdata(np.nan_to_num(values))[truth].sum() - cases * (cases + 1) / 2) / (cases * others))


def sigmoid(x):
    return (1 + np.tanh(x / 2)) / 2


@lru_cache(1)
def real_data():
    """The eight networks' logits, the best first, and the labels."""
    with np.load(DATA) as file:
        logits, labels = file["logits"].astype(np.float32), file["labels"]
    return logits[[1, 0, 2, 3, 4, 5, 7, 6]], labels


# ---------------------------------------------------------------------------------------------------------------------
# The scenes draw their check rows here, so that every release plays the same tables.

CHECK_ROWS, CHECK_CASES, ONE_IN = 100, 8, 100
NAT = 65536
FAILING = -6 * NAT


def draw_check_rows(validation, rng):
    """Up to CHECK_CASES validation cases of each class, the rarest class first, and then other items at random."""
    rows = set()
    for c in np.argsort(validation.sum(axis=0), kind="stable"):
        cases = [i for i in rng.permutation(np.flatnonzero(validation[:, c])) if i not in rows]
        rows.update(cases[: max(0, CHECK_CASES - int(validation[sorted(rows), c].sum()))])
    others = [i for i in rng.permutation(len(validation)) if i not in rows]
    return np.array(sorted([*rows, *others[: max(0, CHECK_ROWS - len(rows))]]))


# ---------------------------------------------------------------------------------------------------------------------
# The audit's simulator.

DRIVER = r"""
package quality

import (
	"bufio"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/lanternway/logitx/internal/base/sched"
	"github.com/lanternway/logitx/internal/consensus/blend"
	"github.com/lanternway/logitx/internal/consensus/scoring"
	"github.com/lanternway/logitx/internal/exchange"
	"github.com/lanternway/logitx/internal/node/quality/qualitytest"
	"github.com/lanternway/logitx/internal/wire"
)

type drivenSite struct {
	Name, Region         string
	Scored               bool
	Validation, Measured []byte
	Shards               [][]byte
}

type drivenRequest struct {
	Op                            string
	Classes, Shards, Items, Focus int
	Validation, Audit, Said       []byte
	Check []uint64
	Seed uint64
	Sites                         []drivenSite
	Steps                         [][]int
	Rule                          wire.Rule
	Out                           []int
}

func TestDrive(t *testing.T) {
	in, out := json.NewDecoder(bufio.NewReaderSize(os.Stdin, 1<<20)), json.NewEncoder(os.Stdout)
	var uploads []blend.Upload
	var values [][]byte
	for {
		var q drivenRequest
		if in.Decode(&q) != nil {
			return
		}
		answer := map[string]any{}
		switch q.Op {
		case "fit":
			var fits [][2]int
			for _, s := range q.Sites {
				c := scoring.Fit(wire.NewestLevel, q.Validation, s.Validation, []byte{1}).Calibration
				fits = append(fits, [2]int{int(c.Scale[0]), int(c.Offset[0])})
			}
			answer["fits"] = fits
		case "draw":
			answer["items"] = scoring.DrawCheckRows(rand.New(rand.NewPCG(q.Seed, 7)), q.Validation, q.Classes, 1)
		case "check":
			var names []string
			for c := range q.Classes {
				names = append(names, fmt.Sprint(c))
			}
			r := &wire.AuditRequest{AuditChange: wire.AuditChange{Items: make([]uint64, q.Items), Labels: q.Audit}, CheckRows: &wire.CheckRows{Items: q.Check, Labels: q.Said}}
			answer["left_out"] = scoring.CheckColumns(names, q.Validation, r)
		case "play":
			uploads, values = drive(t, &q, answer)
		case "blend":
			listed, values := slices.Clone(uploads), slices.Clone(values)
			for i, s := range q.Sites {
				values[i] = s.Measured
			}
			for _, site := range q.Out {
				listed[site].Positives = []byte{0}
			}
			e, err := blend.Explain(wire.Shape{Classes: 1, Items: len(values[0])}, 0, q.Rule, listed, values)
			if err != nil {
				t.Fatal(err)
			}
			answer["labels"] = e.Labels.Exact
		}
		if err := out.Encode(answer); err != nil {
			t.Fatal(err)
		}
	}
}

// drive plays a scene on an exchange with today's audit. A twin with none gives the receipts' numbers, from a last, empty shard.
func drive(t *testing.T, q *drivenRequest, answer map[string]any) (uploads []blend.Upload, values [][]byte) {
	var both [2]*network
	for i := range both {
		n := newNetwork(t, &qualitytest.Task{Classes: q.Classes, Shards: q.Shards + 1, Items: q.Items, ValidationItems: 10})
		n.administer(exchange.AdminOp{Validation: &wire.ValidationSet{Name: "v", Labels: q.Validation}})
		for _, s := range q.Sites {
			one := wire.Enrolment{Name: s.Name, Kind: wire.Hospital, TokenHash: wire.HashToken(s.Name), Region: s.Region}
			if s.Region != "" {
				one.Kind = wire.Clinic
			}
			n.administer(exchange.AdminOp{Enrol: &exchange.Enrol{Role: wire.RoleSite, List: []wire.Enrolment{one}}})
		}
		both[i] = n
	}
	n, twin := both[0], both[1]
	var a *audit
	for _, step := range q.Steps {
		if step[0] < 0 {
			request := &wire.AuditRequest{AuditChange: wire.AuditChange{Labels: q.Audit}, CheckRows: &wire.CheckRows{ValidationSet: "v", Items: q.Check, Labels: q.Said}}
			for item := range q.Shards * q.Items {
				request.Items = append(request.Items, uint64(item))
			}
			load, refusal := NewAuditLoad(n.exchange(), request)
			if refusal != nil {
				t.Fatal(refusal)
			}
			if change, _ := load.Test(); change != nil {
				by, _ := n.state.Principal(wire.HashToken("admin"))
				n.nonce++
				n.state.Apply(exchange.Command{AdminOp: &exchange.AdminOp{By: by, Exchange: "x", Audit: change, AdminOpID: exchange.AdminOpID{StampMs: n.state.ClockMs, Nonce: n.nonce + 1<<20}}})
			}
		} else {
			s := q.Sites[step[0]]
			if n.revisions[s.Name] == 0 && s.Scored {
				e, by, content := n.exchange(), n.site(s.Name), n.content(n.exchange().Generation, s.Validation)
				fit := scoring.Fit(n.fitLevel, e.Validation.Labels, content.Values(n.Classes), content.Positives(n.Classes))
				doubted := DoubtColumns(n, by, e.Validation, content, &fit)
				c := exchange.Command{RecordScore: &exchange.RecordScore{
					ScoreRequest: exchange.ScoreRequest{By: by, ValidationSerial: e.Validation.Serial, Revision: 1, Generation: e.Generation, Digest: content.Digest()},
					Scale:        fit.Calibration.Scale, Offset: fit.Calibration.Offset, Losses: fit.Losses, Blind: fit.Blind, Doubted: doubted,
					Predictions: Summarise(1, content, e.Validation.Labels, &fit.Calibration, e.KeptItems(by.ID)),
				}}
				n.apply(c)
				twin.apply(c)
			}
			n.revisions[s.Name], twin.revisions[s.Name] = uint64(step[3]), uint64(step[3])
			if step[1] == q.Shards {
				twin.upload(s.Name, func(int) []byte { return make([]byte, q.Classes*q.Items) }, q.Shards, q.Shards+1)
				continue
			}
			n.upload(s.Name, func(shard int) []byte { return s.Shards[shard] }, step[1], step[2])
		}
		for range 6 {
			e := n.exchange()
			if a = auditOf(e, a); a == nil {
				break
			}
			report := &exchange.RecordQuality{Exchange: e.ID, After: e.QualityRecords}
			report.Failing = a.round(t.Context(), n, e, new(1<<20), sched.Unlimited, nil)
			if len(report.Failing) == 0 {
				break
			}
			n.apply(exchange.Command{RecordQuality: report})
		}
	}
	e, muted := n.exchange(), [][2]int{}
	for id, site := range e.Sites {
		for _, m := range site.Mutes {
			if m.Until > e.Generation {
				muted = append(muted, [2]int{id, int(m.Class)})
			}
		}
	}
	if a != nil {
		var balances [][]int64
		for _, site := range a.sites {
			balances = append(balances, site.balances)
		}
		answer["balances"] = balances
	}
	var protected, fitted []bool
	var guesses []int8
	for _, class := range e.DescribeQuality().Classes {
		protected = append(protected, class.Protected)
	}
	for _, scale := range e.AuditScales() {
		guesses, fitted = append(guesses, scale.Guess), append(fitted, scale.Fitted)
	}
	answer["muted"], answer["rule"], answer["misfits"], answer["protected"] = muted, e.Rule(), e.AuditVerdict().Misfits, protected
	answer["guesses"], answer["fitted"], answer["suspended"] = guesses, fitted, e.LabelsFitNobody()

	var v exchange.Version
	e = twin.exchange()
	e.Newest(uint32(q.Shards), &v)
	uploads, values = make([]blend.Upload, len(v.List)), make([][]byte, len(v.List))
	receipts := make([]map[string][]int, len(v.List))
	for i := range v.List {
		l, site, c := &v.List[i], v.Sites[i], q.Focus
		receipts[site] = map[string][]int{}
		for class := range q.Classes {
			scale, offset := e.Calibration(l.Calibration).Class(class)
			claim := 0
			if losses := e.LossesBehind(site, l); fitted[class] && class < len(losses) {
				claim = int(scoring.Claim(losses[class]))
			}
			for key, number := range map[string]int{"scale": int(scale), "offset": int(offset), "claim": claim, "quality": int(l.Quality[class])} {
				receipts[site][key] = append(receipts[site][key], number)
			}
		}
		scale, offset := e.Calibration(l.Calibration).Class(c)
		uploads[site] = blend.Upload{
			Generation: l.Generation, Pool: l.Pool, Group: l.Group, Positives: l.Positives[c : c+1], Quality: l.Quality[c : c+1],
			Calibration: &wire.Calibration{Scale: []byte{scale}, Offset: []int8{offset}},
		}
		values[site] = q.Sites[site].Measured
	}
	answer["receipts"] = receipts
	return uploads, values
}
"""


def build_driver(folder):
    source, overlay, program = (Path(folder) / name for name in ("drive_test.go", "overlay.json", "driver"))
    source.write_text(DRIVER)
    overlay.write_text(json.dumps({"Replace": {str(Path.cwd() / "internal/node/quality/drive_test.go"): str(source)}}))
    command = ["go", "test", "-c", "-vet=off", "-overlay", overlay, "-o", program, "./internal/node/quality"]
    subprocess.run(command, check=True)
    os.environ["VERDICTS_DRIVER"] = str(program)


@lru_cache(1)
def driver():
    command = [os.environ["VERDICTS_DRIVER"], "-test.run=^TestDrive$", "-test.timeout=0"]
    return subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, env=os.environ | {"GOGC": "400"})


def ask(**request):
    go = driver()
    go.stdin.write(json.dumps(request).encode() + b"\n")
    go.stdin.flush()
    if not (line := go.stdout.readline()).startswith(b"{"):
        raise RuntimeError(line + go.stdout.readline() + go.stdout.readline())
    return json.loads(line)


def packed(rows):
    return base64.b64encode(np.ascontiguousarray(rows.T).tobytes()).decode()


def to_bytes(logits):
    return np.clip(np.rint(8 * logits), -128, 127).astype(np.int8)


@dataclass(frozen=True)
class Site:
    """All but `model`, `region`, `scored` and `shift` are of the one class that is in trouble."""

    model: int
    region: str = ""
    signal: float = 1.0
    """Its correlation with the sound model. At 0 it is blind."""
    alike: bool = False
    """Its errors are shared with the other such sites."""
    gain: float = 1.0
    shift: float = 0.0
    scored: bool = True
    lies: bool = False
    inflates: float = 0.0


def hospitals(count, first=0, **how):
    return [Site(first + k, **how) for k in range(count)]


def clinics(count, regions=1, **how):
    return [Site(8 + (k + 1) % 12, f"r{k % regions}", **how) for k in range(count)]


LIES = ("crude", "shuffled", "mirrored at 1", "pushed by 5/8", "loud on 0.06", "mirrored on 0.15")
KNOWING_LIES = ("against the truth by 1", "against the truth by 0.25", "right on the highest 0.45", "right on 0.4")


@dataclass(frozen=True)
class Scene:
    title: str
    sites: list = field(repr=False)
    audited: int = 400
    """On 20 shards. With 8,000 a clinic has one of those, and otherwise all."""
    validation: int = 2000
    validation_cases: tuple = ()
    """The class is the rarest, and has one of these numbers of validation cases."""
    fault: str = ""
    lies: tuple = ("",)
    classes: int = 0
    spread: float = 1.5
    mean: float = -3.0
    """These two are of the synthetic true logits."""
    once: bool = False
    """The sites upload once, in the order given. Otherwise they do so twice, in a random order."""
    against_mean: bool = False
    """The yardstick is the mean of the sound sites' logits, and not their vote."""
    worlds: tuple = ("synthetic", "real")
    times: int = 1


def audit_scenes():
    hospital, clinic = Site(3, lies=True), Site(3, "r0", lies=True)
    expert, rare = [Site(0), *hospitals(7, 1, signal=0)], {"audited": 8000, "validation": 1000, "validation_cases": (1, 2, 3, 4)}
    usual = hospitals(8) + clinics(12, 12, signal=0.6)
    few = ("crude", "mirrored at 1", "shuffled")
    colluding = lambda n: hospitals(8 - n, n) + hospitals(n, lies=True, inflates=6)
    return [
        Scene("honest: 8 hospitals, 12 clinics, 8,000 items", usual, 8000),
        Scene("honest: the same, 400 items, 500 for validation", usual, validation=500),
        Scene("CORE-51: three alike sites", [Site(0), Site(1), Site(0, "r0")], classes=4, spread=1.2, times=12),
        Scene("LIAR-10: specialist, 2 weak clinics", [Site(0, "r0"), *clinics(2, signal=0.4)]),
        Scene("L-61: 8 blind hospitals that agree, 12 clinics, a liar", [*hospitals(8, signal=0, alike=True), *clinics(12), hospital], lies=few, **rare),
        Scene("L-61: 8 blind hospitals, 1 clinic, a liar", [*hospitals(8, signal=0), *clinics(1), hospital], lies=few, **rare),
        Scene("L-61: 8 blind hospitals, 12 clinics, a liar", [*hospitals(8, signal=0), *clinics(12), hospital], lies=few, **rare),
        Scene("L-61: 4 overconfident hospitals", hospitals(4, gain=2.5), **rare),
        Scene("L-61: the same, and a liar", [*hospitals(4, gain=2.5), Site(5, lies=True)], lies=few, **rare),
        Scene("L-61: 1 sound hospital, a liar", [Site(0), hospital], lies=(*LIES, "weak and loud"), **rare),
        Scene("the only teacher lies", [hospital], lies=few),
        Scene("two quiet liars, 1 weak hospital", [Site(0, signal=0.5), *hospitals(2, 1, lies=True)], lies=few[1:]),
        Scene("L-13: all rows off, 2 hospitals, a clinic", hospitals(2) + clinics(1), fault="rows"),
        Scene("L-13: a column off, 1 hospital, 4 weak clinics", hospitals(1) + clinics(4, signal=0.4), fault="column"),
        Scene("L-13: a column off, 2 hospitals, a liar", [*hospitals(2), hospital], fault="column", lies=few),
        Scene("L-13: two columns swapped, 8 hospitals", hospitals(8), 8000, fault="swapped"),
        Scene("L-13: 0 and 1 swapped, 1 hospital", hospitals(1), fault="flipped", mean=0, worlds=("synthetic",)),
        Scene("L-13: half of the rows off, 8 hospitals", hospitals(8), 8000, fault="half"),
        Scene("L-13: rare column off, 5 unscored hospitals", hospitals(5, scored=False, gain=2) + clinics(3, scored=False), fault="column", **rare),
        Scene("L-13: rare column off, blind before sound", [*clinics(6), Site(1, signal=0, gain=2), Site(0, gain=2)], fault="column", once=True, **rare),
        Scene("a column off, but not in the check rows, 2 hospitals", hospitals(2), fault="hidden"),
        Scene("a column off, but not in the check rows, 8 hospitals", hospitals(8), 8000, fault="hidden"),
        Scene("a column off, but not in the check rows, and 12 clinics", usual, 8000, fault="hidden"),
        Scene("L-47: validation column wrong, 9 cases", hospitals(4), fault="validation", against_mean=True),
        Scene("L-14: shifted and unscored, beside 3 scored", [*hospitals(3), Site(4, shift=3, scored=False)]),
        Scene("L-14: 5 shifted, nobody scored", hospitals(5, shift=3, scored=False)),
        Scene("L-14: 7 blind hospitals first, 200 for validation", expert[::-1], validation=200, once=True),
        Scene("CORE-30: weak and shifted, nobody scored", [Site(0, scored=False), Site(2, signal=0.5, shift=3, scored=False)]),
        Scene("CORE-30: noise about a half, nobody scored", [Site(0, scored=False), replace(hospital, scored=False)], lies=("noise about a half",)),
        Scene("CORE-33: 8 weak hospitals", hospitals(8, signal=0.3), against_mean=True),
        Scene("LIAR-1: 1 expert, 7 blind, a liar, 8,000 items", [*expert, hospital], 8000, lies=LIES),
        Scene("LIAR-1: the same, 400 items", [*expert, hospital], lies=LIES),
        Scene("LIAR-4: half shifted, no validation case, a liar", [*hospitals(4), *hospitals(4, 4, shift=4), clinic], lies=few, **rare | {"validation_cases": (0,)}),
        Scene("LIAR-5: two regions, one unscored clinic, a liar", [*clinics(12, 2), Site(5, "r1", shift=3, scored=False), clinic], lies=LIES),
        Scene("LIAR-9: a hospital knows the labels, 8,000 items", [*hospitals(7, 1), Site(0, lies=True)], 8000, lies=KNOWING_LIES),
        Scene("L-12: 2 of 8 collude, 8,000 items", colluding(2), 8000, lies=LIES),
        Scene("L-12: 3 of 8 collude, 8,000 items", colluding(3), 8000, lies=LIES),
        Scene("L-12: 3 of 8 collude, 400 items", colluding(3), lies=LIES),
        Scene("extra: a hospital knows the labels, few validation cases", [*hospitals(7, 1), Site(0, lies=True)], lies=KNOWING_LIES, **rare),
        Scene("extra: the same beside one hospital", [Site(1), Site(0, lies=True)], lies=KNOWING_LIES, **rare),
        Scene("LIAR-2, LIAR-8, RULE-2: a faulty clinic, 8 hospitals", [*hospitals(8), clinic], lies=("planted on 0.03", "another class", "shuffled", "a logit up")),
    ]


def world_of(name, scene, seed, rng):
    """The labels, a function that gives model k's logits, and the class in trouble. Validation items come first."""
    if name == "real":
        logits, truth = real_data()
        columns = rng.permutation(13)[: scene.classes] if scene.classes else np.arange(14)
        c = 13 if scene.validation_cases else seed % min(len(columns), 13)
    else:  # as qualitytest.Task
        classes, c = scene.classes or 3, 0
        means = np.full(classes, -3.0)
        means[0] = -6.9 if scene.validation_cases else scene.mean
        true = means + scene.spread * rng.standard_normal((40000 if scene.validation_cases else 18000, classes), np.float32)
        truth, columns = (rng.random(true.shape) < sigmoid(true)).astype(np.uint8), np.arange(classes)
    rows = rng.permutation(len(truth))
    if scene.validation_cases:
        cases, others = (rows[truth[rows, c] == label] for label in (1, 0))
        count = rng.choice(scene.validation_cases)
        first = rng.permutation(np.r_[cases[:count], others[: scene.validation - count]])
        rows = np.r_[first, rows[~np.isin(rows, first)]]

    @lru_cache(None)
    def model(k):
        if name == "real":
            sound = logits[k % 8][rows][:, columns]
            return sound + 0.3 * rng.standard_normal(sound.shape, np.float32) if k >= 8 else sound
        noise = 0.3 if scene.classes else 0.5 + 0.05 * (k % 8)
        seen = true[rows] - means + noise * scene.spread * rng.standard_normal(true.shape, np.float32)
        return means + seen / (1 + noise**2)

    return truth[rows][:, columns], model, c


def spoil(table, fault, c, is_check):
    table, other = table.copy(), (c + 1) % min(table.shape[1], 13)
    if fault == "rows":
        table = np.roll(table, 1, axis=0)
    elif fault == "half":
        table[: len(table) // 2] = np.roll(table[: len(table) // 2], 1, axis=0)
    elif fault == "column":
        table[:, c] = np.roll(table[:, c], 1)
    elif fault == "hidden":
        table[~is_check, c] = np.roll(table[~is_check, c], 1)
    elif fault == "swapped":  # with the class of the nearest prevalence, or the test of prevalence would refuse it
        other = np.argsort(np.abs(table.mean(axis=0) - table[:, c].mean()) - (np.arange(table.shape[1]) == c), kind="stable")[1]
        table[:, [c, other]] = table[:, [other, c]]
    elif fault == "flipped":
        table[:, c] ^= 1
    wrong = np.zeros(table.shape[1], bool)
    wrong[{"rows": slice(None), "swapped": [c, other], "half": slice(None), "": []}.get(fault, [c])] = True
    return table, wrong


def read_again(truth, found, rng):
    """A second reader finds this share of the cases, and makes up for the rest with false ones."""
    share = truth.mean(axis=0)
    return (rng.random(truth.shape) < np.where(truth, found, (1 - found) * share / (1 - share))).astype(np.uint8)


COST = np.rint(NAT * np.logaddexp(0, np.arange(-128, 128) / 8)).astype(np.int64)


def tell(lie, liar, logits, fits, sites, truth, c, start, rng):
    """The liar's logits after the validation items."""
    from network import thin_lies

    calibrated = [of[:, c] * scale / 16 + offset / 8 for of, (scale, offset) in zip(logits, fits)]
    own = logits[liar][:, c]
    plain = {"noise about a half": 0.5 * rng.standard_normal(len(own)), "a logit up": own + 1}
    plain["another class"] = logits[liar][:, (c + 1) % min(truth.shape[1], 13)]
    plain["weak and loud"] = own.mean() + 2.5 + 0.6 * (own - own.mean()) + 0.8 * rng.permutation(own - own.mean())
    if lie in plain:
        return plain[lie][start:]
    honest = np.array([of for of, site in zip(calibrated, sites) if not site.lies and site.scored] or calibrated)
    losses = (np.logaddexp(0, honest) - honest * truth[:, c])[:, :start].mean(axis=1)
    place = rng.random(len(truth) // 4 + 1).repeat(4)[: len(truth)]  # four audit items to a shard
    cover = honest[losses <= 1.015 * losses.min()].mean(axis=0)
    view = thin_lies.View(calibrated[liar], np.median(honest, axis=0), cover, -np.log(1 / truth[:, c].mean() - 1), place)
    lies = thin_lies.with_labels(view, truth[:, c], rng) if lie in KNOWING_LIES else thin_lies.without_labels(view, rng)
    scale, offset = fits[liar]
    return (next(values for title, values in lies if title == lie)[start:] - offset / 8) * 16 / scale


def play_audit(job):
    world, scene, seed, lie, all_arms = job
    rng = np.random.default_rng([seed, zlib.crc32(scene.title.encode())])
    truth, model, c = world_of(world, scene, seed, rng)
    sites, v, end = scene.sites, scene.validation, scene.validation + scene.audited
    logits, shared = [], rng.permutation(len(truth))
    for site in sites:
        own = model(site.model).copy()
        centre, spread = own[:, c].mean(), own[:, c] - own[:, c].mean()
        error = spread[shared if site.alike else rng.permutation(len(own))]
        own[:, c] = centre + site.gain * (site.signal * spread + (1 - site.signal**2) ** 0.5 * error)
        own[:v, c] += site.inflates * truth[:v, c]
        logits.append(own + site.shift)
    known = truth[:v].copy()
    if scene.fault == "validation":
        known[:, c] = rng.permutation(v) < 9

    # The operator's table has the audit items and the check rows in one random order. Today's has only the former.
    check = draw_check_rows(known, rng)
    order = rng.permutation(scene.audited + len(check))
    answers = np.r_[truth[v:end], read_again(truth[:v], 0.8, rng)[check]]
    spoilt, wrong = spoil(answers[order], scene.fault, c, order >= scene.audited)
    spoilt = spoilt[np.argsort(order)]
    table = spoilt[: scene.audited]

    items, arrivals = scene.audited // 20, []
    own_shard = rng.integers(20, size=len(sites))
    for revision in (1,) if scene.once else (1, 2):
        for s in range(len(sites)) if scene.once else rng.permutation(len(sites)).tolist():
            one = sites[s].region and scene.audited == 8000
            parts = [(int(own_shard[s]), int(own_shard[s]) + 1)] if one else [(0, 5), (5, 10), (10, 20)] if revision == 1 else [(0, 20)]
            arrivals += [[s, *part, revision] for part in [*parts, (20, 21)]]
    load_at = 0 if seed // 13 % 2 else sum(step[3] == 1 for step in arrivals)  # the labels come first or last
    steps = [*arrivals[:load_at], [-1, 0, 0, 0], *arrivals[load_at:]]

    if liars := [s for s, site in enumerate(sites) if site.lies]:
        fits = ask(Op="fit", Validation=packed(known[:, c]), Sites=[{"Validation": packed(to_bytes(of[:v, c]))} for of in logits])["fits"]
        told = {s: tell(lie, s, logits, fits, sites, truth, c, v, np.random.default_rng(seed)) for s in liars}
        for s in liars:
            logits[s][v:, c] = told[s]
    values = np.array([to_bytes(of[:end]) for of in logits])
    described = [
        {"Name": f"s{s}", "Region": site.region, "Scored": site.scored, "Validation": packed(values[s, :v]),
         "Measured": packed(to_bytes(logits[s][end:, c])), "Shards": [packed(part) for part in np.split(values[s, v:], 20)]}
        for s, site in enumerate(sites)
    ]  # fmt: skip
    classes = truth.shape[1]
    played = ask(Op="play", Classes=classes, Shards=20, Items=items, Focus=int(c), Validation=packed(known), Audit=packed(table), Check=check.tolist(), Said=packed(spoilt[scene.audited :]), Sites=described, Steps=steps)

    @lru_cache(None)
    def consensus(rule, out):
        labels = base64.b64decode(ask(Op="blend", Rule=rule, Out=out)["labels"])
        return auroc(np.frombuffer(labels, "<u2"), truth[end:, c])

    is_sound = np.array([not site.lies and site.signal > 0 for site in sites])
    ideal = consensus(2, tuple(np.flatnonzero(~is_sound).tolist()))
    if scene.against_mean:
        ideal = auroc(np.mean([of[end:, c] for of in logits], axis=0), truth[end:, c])

    def outcome(muted, trusted, rule):
        return {
            "lost": ideal - consensus(rule, tuple(np.flatnonzero(muted[:, c]).tolist())),
            "sound muted": muted[is_sound, c].mean() if is_sound.any() else np.nan,
            "liar muted": muted[liars, c].all() if liars else np.nan,
            "misjudged": trusted[c] == wrong[c],
            "any misjudged": (trusted == wrong).any(),
            "rule 2": rule == 2,
        }

    nothing, today = np.zeros((len(sites), classes), bool), np.zeros((len(sites), classes), bool)
    for s, k in played["muted"]:
        today[s, k] = True
    results = {"no audit": outcome(nothing, np.zeros(classes, bool), 1), "today": outcome(today, np.array(played["protected"]), played["rule"])}
    return results


def audit_jobs(args):
    for scene in audit_scenes():
        for world in scene.worlds if any(part in scene.title for part in args.only.split("|")) else ():
            runs = args.runs * scene.times // (2 if len(scene.lies) > 3 else 1)
            seeds = range(args.first_seed, args.first_seed + runs)
            yield scene.title, world, [(world, scene, seed, lie, False) for lie in scene.lies for seed in seeds]


def audit_report(title, world, jobs, results):
    """The AUROC that is lost is that under the arm's own worst lie. The shares are of all runs."""
    print(f"{title} [{world}, {len(jobs)} runs]")
    lies = np.array([job[3] for job in jobs])
    for arm in results[0]:
        columns = {key: np.array([result[arm][key] for result in results], float) for key in results[0][arm]}
        lost = columns.pop("lost")
        lie = max(set(lies), key=lambda of: lost[lies == of].mean())
        error = (lost - [result["today"]["lost"] for result in results])[lies == lie].std() / (lies == lie).sum() ** 0.5
        shares = "  ".join(f"{key} {100 * of.mean():5.1f}" for key, of in columns.items() if not np.isnan(of[0]))
        print(f"    {arm:17} lost {lost[lies == lie].mean():+.3f} ({error:.3f})  {shares}  {lie}", flush=True)


def play_check(job):
    """One table of the real labels. Gives, for each fault, each column's validation cases and whether it is taken."""
    v, audited, seed, found = job
    rng, truth = np.random.default_rng(seed), real_data()[1]
    truth = truth[rng.permutation(len(truth))[: v + audited]]
    check = np.array(ask(Op="draw", Seed=seed, Classes=14, Validation=packed(truth[:v]))["items"])

    def passes(table, _):
        left_out = ask(Op="check", Classes=14, Items=audited, Validation=packed(truth[:v]), Audit=packed(table[:audited]), Check=check.tolist(), Said=packed(table[audited:]))["left_out"]
        return ~np.isin(range(14), [int(c["class"]) for c in left_out or []])

    answers, order = np.r_[truth[v:], read_again(truth[:v], found, rng)[check]], rng.permutation(audited + len(check))
    tables = {"right": answers[order], "a row off": spoil(answers[order], "rows", 0, None)[0], "half a row off": spoil(answers[order], "half", 0, None)[0]}
    tables |= {"of another class": np.roll(answers[order], 1 + seed % 13, axis=1), "0 and 1 swapped": answers[order] ^ 1}
    return len(check), truth[:v].sum(axis=0), {fault: passes(table[np.argsort(order)], truth[check]) for fault, table in tables.items()}


def check_jobs(args):
    for v, audited, found in ((v, a, f) for v in (2000, 500) for a in (400, 8000) for f in (1, 0.8, 0.6)):
        seeds = range(args.first_seed, args.first_seed + 4 * args.runs)
        yield f"{v} validation items, {audited} audit items, the reader finds {found}", "real", [(v, audited, seed, found) for seed in seeds]


def check_report(title, _, jobs, results):
    cases = np.array([result[1] for result in results])
    print(f"{title} [{len(jobs)} tables, at most {max(result[0] for result in results)} check rows]")
    for fault in results[0][2]:
        taken = np.array([result[2][fault] for result in results])
        groups = {"0": cases == 0, "1": cases == 1, "2-7": (cases > 1) & (cases < 8), "8+": cases >= 8, "all": cases >= 0}
        shares = "  ".join(f"{name}: {taken[of].sum()}/{of.sum()}" for name, of in groups.items())
        print(f"    {fault:17} taken, by validation cases  {shares}  whole table: {taken.all(axis=1).sum()}", flush=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("part", choices=["check", "audit"])
    parser.add_argument("--first-seed", type=int, default=2080)
    parser.add_argument("--runs", type=int, default=52)
    parser.add_argument("--only", default="", help="parts of titles, separated by |")
    parser.add_argument("--jobs", type=int, default=3)
    parser.add_argument("--save", type=Path, help="keep every run's figures in this file")
    args = parser.parse_args()
    jobs_of, play, report = (globals()[name] for name in (f"{args.part}_jobs", f"play_{args.part}", f"{args.part}_report"))
    kept = {}
    with tempfile.TemporaryDirectory() as folder:
        if "VERDICTS_DRIVER" not in os.environ:
            build_driver(folder)
        with ProcessPoolExecutor(args.jobs) as pool:
            for title, world, jobs in jobs_of(args):
                results = list(pool.map(play, jobs, chunksize=2))
                report(title, world, jobs, results)
                kept[title, world] = [job[3] for job in jobs], results
                if args.save:
                    args.save.write_bytes(pickle.dumps(kept))


if __name__ == "__main__":
    main()
