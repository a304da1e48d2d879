// Is the consensus getting better?

import { Chart, roundStep } from "./chart.js";
import { auroc, byId, capitalised, counted, duration, element, link, number, onClick, prose, show, showAnswer, some, state, symbol } from "./page.js";
import { Table } from "./table.js";

// The answer looks this many generations back, which is a day at the default period.
const RECENT_GENERATIONS = 48;
// A smaller change in AUROC is called steady. A fall, or a lag behind the best site, is a problem from SERIOUS on.
// From GRAVE on, the coordinator itself warns of a fall.
const NOTICEABLE = 0.003;
const SERIOUS = 0.01;
const GRAVE = 0.02;
const NEAR_CHANCE = 0.55;
// The chart never spans less than this, or noise would look like progress.
const LEAST_RANGE = 0.04;

const chart = new Chart("trend");
let latest;

const difference = (a, b) => (a === null || b === null || b === undefined ? null : a - b);

function change(value) {
  if (value === null) return "–";
  const rounded = Number(value.toFixed(3));
  return `${["−", "", "+"][Math.sign(rounded) + 1]}${Math.abs(rounded).toFixed(3)}`;
}

// The coordinator allows for a class's number of cases, so only what it warns of is marked.
const hasWarning = (kind) => (about) => about.warning_kinds.includes(kind);
const isBehind = hasWarning("class_behind");
const isYielded = hasWarning("class_yielded");

const classTable = new Table("classes", [
  { heading: "Class", value: (c) => c.class,
    cell: (c) => [link("class", c.index, c.class, "name"), isYielded(c) && [" ", state("warn", "Yielded")],
      c.muted_sites > 0 && [" ", link("filter", `muted in ${c.class}`, `${number(c.muted_sites)} muted`)]] },
  { heading: "Consensus", figure: true, value: (c) => c.validation_auroc, cell: (c) => element("b", {}, auroc(c.validation_auroc)) },
  { heading: "Best site", figure: true, hint: "The single site that does best in this class", value: (c) => c.best_site_auroc,
    cell: (c) => element("span", { title: c.best_site }, auroc(c.best_site_auroc)) },
  { heading: "Lead", figure: true, hint: "The consensus less the best site", value: (c) => c.lead, cell: (c) => (isBehind(c) ? state("warn", change(c.lead)) : change(c.lead)) },
  { heading: "Change", figure: true, optional: true, hint: `Over the last ${RECENT_GENERATIONS} generations`, value: (c) => c.change, cell: (c) => change(c.change) },
  { heading: "Cases", figure: true, optional: true, hint: "Positive cases in the validation set. With few, an AUROC is mostly noise.",
    value: (c) => c.validation_positives, cell: (c) => number(c.validation_positives) },
]);

byId("class").onchange = showMeasures;
onClick("class", (index) => {
  byId("class").value = byId("class").value === index ? "" : index;
  showMeasures();
});

export function showConsensus(exchange, overview) {
  const { quality } = overview;
  latest = quality;
  showAnswer("consensus-answer", answer(exchange, overview));
  showWarnings(exchange, quality);

  const measured = quality.validation_auroc !== null;
  byId("measured").hidden = !measured;
  byId("unmeasured").hidden = measured;
  show(byId("unmeasured"), prose(quality.validation_items
    ? "The figures will appear here once sites have uploaded, and have sent their predictions for the validation set."
    : "Quality is measured on a validation set: items whose true labels only the coordinator knows. This exchange has none, " +
      "so it can neither measure the consensus nor tell better models from worse ones. The operator can add one with `logitx exchange replace-validation`."));
  show(byId("class"), element("option", { value: "" }, "All classes"), quality.classes.map((c, i) => element("option", { value: i }, c.class)));
  if (measured) showMeasures();
}

function showWarnings(exchange, { warnings, shortage }) {
  const sentences = warnings.map((sentence) => element("p", {}, prose(capitalised(sentence))));
  const glossary = shortage.warnings.length > 0 && element("p", { class: "hint" },
    `A shard is a batch of ${counted(exchange.items_per_shard, "item")}. Each hospital is one voice in the vote on its labels, and the clinics share one or a few.`);
  show(byId("exchange-warnings"), warnings.length > 0 && element("div", { class: "notice warn" }, symbol("warn"), element("div", {}, sentences, glossary)));
}

// The measured points of the generations that the answer looks back on, before this one.
const recent = (quality) => quality.trend.filter((point) =>
  point.validation_auroc !== null && point.generation < quality.generation && point.generation >= quality.generation - RECENT_GENERATIONS);

// The worst news is the answer.
function answer(exchange, overview) {
  const { quality } = overview;
  if (exchange.awaited_validation_set) {
    return { tone: "bad", headline: "It waits for its validation set",
      detail: `A restore has undone the set ${exchange.awaited_validation_set}. Uploads wait until the operator gives it again, and no figure below is on it.` };
  }
  const progress = judgeProgress(exchange, quality);
  if (progress.tone === "bad") return progress;
  const doubts = [judgeClasses(quality), judgeGroups(quality), judgeProtection(exchange, overview), judgeFreshness(overview), judgeGeneration(quality)].filter(Boolean);
  const doubt = doubts.find((d) => d.tone === "bad") ?? doubts[0];
  if (!doubt) return progress;
  const measure = quality.validation_auroc === null ? "" : ` Its overall AUROC of ${auroc(quality.validation_auroc)} does not show this.`;
  return { ...doubt, detail: doubt.detail + measure };
}

// The mean over many classes hardly moves when one of them is ruined.
function judgeClasses({ classes }) {
  const behind = classes.filter(isBehind);
  const yielded = classes.filter(isYielded);
  const names = (list) => some(list.map((c) => c.class));
  const inSome = (list) => counted(list.length, "class", "classes");
  if (behind.length > 0) {
    const worst = behind.toSorted((a, b) => a.validation_auroc - b.validation_auroc)[0];
    return { tone: worst.validation_auroc < NEAR_CHANCE ? "bad" : "warn", headline: `Not in ${inSome(behind)}`,
      detail: `One site alone does clearly better in ${names(behind)}: ${auroc(worst.best_site_auroc)} against ${auroc(worst.validation_auroc)}${behind.length > 1 ? ` in ${worst.class}` : ""}.` };
  }
  if (yielded.length === 0) return undefined;
  return { tone: "warn", headline: `Clinics decide ${inSome(yielded)}`, detail: `The hospitals are no better than a guess in ${names(yielded)}, and have yielded to the clinics.` };
}

function judgeGroups(quality) {
  if (!hasWarning("groups_disagree")(quality)) return undefined;
  return { tone: "warn", headline: "Clinics and hospitals disagree", detail: "On some shards each group agrees within itself, and nothing says which is right." };
}

// Generations stop while no site uploads, so the trend would go on showing the last good news.
function judgeFreshness({ totals: { idle_s: idleS }, silent_after_s: silentAfterS }) {
  if (idleS === undefined || idleS <= silentAfterS) return undefined;
  return { tone: "warn", headline: "It has stalled", detail: `No site has uploaded anything for ${duration(idleS)}.` };
}

// The few sites that still upload keep the exchange from looking stalled, while most of the labels grow old.
function judgeGeneration(quality) {
  if (!hasWarning("generation_held")(quality)) return undefined;
  return { tone: "warn", headline: "Most sites have stopped", detail: `Too few sites have uploaded for generation ${quality.generation} to end, so it is overdue, and old uploads do not expire.` };
}

function judgeProgress(exchange, quality) {
  const now = quality.validation_auroc;
  if (!quality.validation_items) {
    return { tone: "neutral", headline: "Not measured", detail: "This exchange has no validation set to measure it on." };
  }
  if (now === null) {
    return { tone: "neutral", headline: "Too early to say", detail: "No site has both live uploads and recent predictions for the validation set." };
  }
  const past = recent(quality);
  const best = quality.best_site_auroc;
  const beside = best === null ? "" : ` The best single site reaches ${auroc(best)}.`;
  const since = (point) => `${auroc(point.validation_auroc)} in generation ${point.generation}`;
  const verdict = (tone, headline, history = "") => ({ tone, headline, detail: `Its AUROC is ${auroc(now)}${history}.${beside}` });

  const peak = past.toSorted((a, b) => b.validation_auroc - a.validation_auroc)[0];
  const fall = peak ? peak.validation_auroc - now : 0;
  if (fall >= GRAVE) return verdict("bad", "No, it got worse", `, down from ${since(peak)}`);
  if (now < NEAR_CHANCE) return verdict("bad", "No better than a guess");
  if (fall >= SERIOUS) return verdict("warn", "No, it has slipped", `, down from ${since(peak)}`);
  if (best !== null && now <= best - SERIOUS) return verdict("warn", "Behind the best site");
  if (quality.shortage.empty === exchange.shards) return verdict("neutral", "No labels yet", ", but no site has uploaded a shard");
  if (!peak) return verdict("neutral", "Too early to say", ", with no earlier generation to compare");
  if (now >= past[0].validation_auroc + NOTICEABLE) return verdict("good", "Yes, it is improving", `, up from ${since(past[0])}`);
  return verdict("good", "It is holding steady", `, against ${since(past[0])}`);
}

// The AUROC comes from validation predictions, so it stays high while bad uploads spoil the labels. The vote withstands
// one bad voice. Where there is no vote, or there are more bad voices, a good AUROC must not pass for good news.
function judgeProtection(exchange, { quality: { shortage, classes }, totals: { doubted: suspects, doubted_hospitals: hospitals } }) {
  const unprotected = shortage.few_voices > 0 || shortage.classes.some((c) => c.few_voices > 0);
  if (unprotected && suspects > 0) {
    return { tone: "bad", headline: "It may be spoiled",
      detail: `${counted(suspects, "site is", "sites are")} suspect, and some labels have too few voices to outvote a site.` };
  }
  if (hospitals > 1) {
    return { tone: "bad", headline: "It may be spoiled", detail: `${hospitals} hospitals are suspect, and the vote can be relied on against only one.` };
  }
  if (unprotected) {
    const everywhere = shortage.few_voices + shortage.empty === exchange.shards;
    return { tone: "warn", headline: everywhere ? "It is not protected" : "It is not fully protected",
      detail: `${everywhere ? "Its" : "Some"} labels have too few voices to outvote a site that is wrong.` };
  }
  const uncalibrated = classes.filter(hasWarning("class_uncalibrated"));
  if (uncalibrated.length > 0) {
    return { tone: "warn", headline: "It is not fully protected",
      detail: `The hospitals lie far apart in ${some(uncalibrated.map((c) => c.class))}, so one site can sway those labels.` };
  }
  if (hospitals === 1) {
    return { tone: "warn", headline: "It may be worse than it looks", detail: "A hospital is suspect. The vote limits the harm of a careful lie, but does not undo it." };
  }
  return undefined;
}

function showMeasures() {
  const chosen = byId("class").value === "" ? undefined : Number(byId("class").value);
  const before = recent(latest)[0];
  const rows = latest.classes.map((c, index) => ({
    ...c, index,
    lead: difference(c.validation_auroc, c.best_site_auroc),
    change: difference(c.validation_auroc, before?.class_aurocs[index]),
  }));
  classTable.show(rows, { rowClass: (c) => c.index === chosen && "chosen" });
  const leftOut = latest.measured?.left_out_sites;
  const whom = leftOut ? ` It leaves out ${counted(leftOut, "site")} with live uploads, whose predictions are missing or not kept whole.` : "";
  show(byId("auroc-note"), `AUROC is 1 if every case is ranked above every non-case, and 0.5 for a guess. It is measured on the sites' predictions for ${
    counted(latest.validation_items, "validation item")}, so a fault that is only in a site's uploads shows as a warning about that site, and not here.${whom}`);
  const unlabelled = rows.filter((c) => c.validation_positives === 0 && (chosen === undefined || c.index === chosen));
  show(byId("class-note"), unlabelled.length > 0 && prose(`The validation set has no positive case of ${some(unlabelled.map((c) => c.class))}, so there is nothing to measure. ` +
    "An appended class needs validation labels, which `logitx exchange replace-validation` gives it."));
  showTrend(chosen);
}

// A model keeps its score until the next, so each generation shows the last figures up to it.
function learnerLines(generations) {
  const points = generations.map((g) => latest.learning?.findLast((point) => point.generation <= g));
  const line = (label, style, key) => ({ label, style, values: points.map((point) => point?.[key] ?? null) });
  return [
    line("Student", "student", "student_auroc"),
    line("Best hospital", "teacher", "best_hospital_auroc"),
    line("Median clinic's triage model", "triage", "median_clinic_auroc"),
  ].filter(({ values }) => values.some((value) => value !== null));
}

function showTrend(chosen) {
  const all = chosen === undefined;
  const now = all ? latest : latest.classes[chosen];
  const past = latest.trend.filter((point) => point.generation < latest.generation);
  const consensus = [...past.map((p) => (all ? p.validation_auroc : p.class_aurocs[chosen])), now.validation_auroc];
  const best = [...past.map((p) => (all ? p.best_site_auroc : p.best_site_class_aurocs[chosen])), now.best_site_auroc];
  const xs = [...past.map((p) => p.generation), latest.generation];
  const learners = all ? learnerLines(xs) : [];
  const known = [...consensus, ...best, ...learners.flatMap((line) => line.values)].filter((value) => value !== null);
  const low = known.length ? Math.min(...known) : 0.5;
  const high = known.length ? Math.max(...known) : 1;
  const padding = Math.max(0, LEAST_RANGE - (high - low)) / 2;
  chart.show({
    title: "The AUROC of the consensus and of the best single site, by generation",
    xs,
    lines: [
      { label: "Consensus", style: "main", values: consensus },
      { label: "Best single site", style: "beside", values: best, note: now.best_site },
      ...learners,
    ],
    x: { step: roundStep, label: String, describe: (g) => `in generation ${g}` },
    y: { low: Math.max(0, low - padding), high: Math.min(1, high + padding), label: (value) => value.toFixed(2), describe: auroc },
  });
}
