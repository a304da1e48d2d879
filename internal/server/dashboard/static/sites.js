// Which sites need attention? Which regions are dark?
// Every problem is spelled out in the list or the table of regions. The table of all sites only adds detail.

import {
  URGENCY, auroc, byId, bytes, capitalised, counted, duration, element, link, number, onClick, prose, qualityWeight, seconds,
  show, showAnswer, some, state, svg, symbol,
} from "./page.js";
import { Table } from "./table.js";

// A site that works is heard from in every generation. The least wait is for generations that last only seconds.
const SILENT_AFTER_GENERATIONS = 2;
const LEAST_SILENCE_S = 10;
// Rural links come and go, so it is ordinary for half of a region to be away. These are shares of its sites that are in touch.
const DARK_SHARE = 0.1;
const DIM_SHARE = 1 / 3;
const NEAR_QUOTA = 0.9;
// Beyond these, sites that have the same problem share an entry, and the rest of an entry's names are left to the table.
const SINGLE_SUSPECTS = 6;
const SINGLE_ENTRIES = 2;
const NAMES_IN_AN_ENTRY = 18;
const FIRST_ROWS = 10;
const MOST_ROWS = 1000;

// The refusals that will not pass until somebody acts. A full quota is a problem in its own right.
const REFUSALS = {
  stale: "its model is from a generation that is too old",
  future_generation: "its model claims a generation that has not begun",
  wrong_shape: "its predictions have the wrong number of items or classes",
  unknown_shard: "it sends shards that the exchange does not have",
  conflict: "it sends different predictions under the same revision",
  leap: "its revision is too far above its earlier ones",
  fixed_model: "its model is fixed, and the operator has forbidden those",
  too_large: "its requests are too large",
  malformed: "its requests cannot be read",
  unknown_format: "its software uses a format that the coordinator does not know",
};

// Each kind of problem, the most serious first. For one site, `describe` gives sentences if the site has the problem.
// `shared` is said of many sites together, and `alwaysShared` problems are never worth an entry for each site.
const PROBLEMS = [
  { label: "Suspect predictions", tone: "bad", shared: "Choose a site to read its warnings.", describe: (s) => s.suspicions },
  { label: "Cannot be judged", tone: "warn", shared: "Their uploads are unlike the models that were scored. They need to send validation predictions with each model.",
    describe: (s) => s.unjudged },
  { label: "No skill", tone: "warn", shared: "Their models are no better than a guess. They should check the order of their rows and classes, and their training.",
    describe: (s) => s.lackOfSkill },
  { label: "Hospital is silent", tone: "warn", shared: "Each hospital is a voice in the vote. Ask them to check their links.",
    describe: (s) => s.kind === "hospital" && s.silent && s.started &&
      [`Nothing has been heard from it for ${duration(s.agoS)}. Each hospital is a voice in the vote, so ask it to check its link and its software.`] },
  { label: "Being refused", tone: "warn", shared: "Their requests are refused. Choose a site to see why.",
    describe: (s) => s.refusedFor && !(s.stale && s.refusedFor === "stale") && [`It is being refused because ${REFUSALS[s.refusedFor]}.`] },
  { label: "Model too old", tone: "warn", shared: "They are in touch, but their models are too old to count. They need to train on the current consensus.",
    describe: (s) => s.stale && !s.silent &&
      [`It is in touch, but its model is ${counted(s.age, "generation")} old and no longer counts. It needs to train on the current consensus.`] },
  { label: "Not scored", tone: "warn", shared: "Their uploads count for little or nothing until they send predictions for the current validation set.",
    describe: (s) => s.unscored && s.weight === 0 && !s.stale && !s.silent &&
      ["Its uploads count for little or nothing until it sends predictions for the current validation set."] },
  { label: "Score will lapse", tone: "warn", shared: "Their uploads have kept their earlier weights. New ones will lose them unless they send predictions for the current validation set.",
    describe: (s) => s.unscored && s.weight > 0 && !s.stale && !s.silent &&
      ["Its uploads have kept their earlier weights. New ones will lose them unless it sends predictions for the current validation set."] },
  { label: "Near its quota", tone: "warn", shared: "Their uploads are refused at the quota. The operator can raise it with `logitx site quota`.",
    describe: (s) => s.used_bytes >= NEAR_QUOTA * s.quota_bytes &&
      [`It uses ${bytes(s.used_bytes)} of its ${bytes(s.quota_bytes)}, beyond which uploads are refused. The operator can raise that with \`logitx site quota\`.`] },
  { label: "Gone", tone: "warn", alwaysShared: true, shared: "Silent for so long that their predictions no longer count, though their regions are not dark.",
    describe: (s) => s.kind !== "hospital" && s.silent && s.stale && !s.inDarkRegion &&
      [`It has been silent for ${duration(s.agoS)}, and its predictions no longer count.`] },
  { label: "Not started", tone: "neutral", alwaysShared: true, shared: "Enrolled, but yet to send any predictions.",
    describe: (s) => !s.started && ["It is enrolled, but has yet to send any predictions."] },
];

function ago(agoS) {
  if (agoS === Infinity) return "never";
  return agoS < LEAST_SILENCE_S ? "just now" : `${duration(agoS)} ago`;
}

const orDash = (value, format) => (value === undefined || value === null ? "–" : format(value));
const siteLink = (site) => link("filter", site.name, site.name, "name");

// Within a tone, a site with a problem of its own comes before one that only shares its region's.
const urgency = (site) => 2 * URGENCY[site.tone] + Math.min(1, site.problems.length);

const regionTable = new Table("region-table", [
  { heading: "Region", value: (r) => r.name, cell: (r) => link("filter", r.name, r.name, "name") },
  { heading: "State", greatestFirst: true, value: (r) => URGENCY[r.tone], cell: (r) => state(r.tone, r.label) },
  { heading: "Sites in touch", figure: true, value: (r) => r.share, cell: (r) => [`${number(r.inTouch)} of ${number(r.size)}`, bar(r)] },
  { heading: "Last heard", figure: true, greatestFirst: true, value: (r) => r.agoS, cell: (r) => ago(r.agoS) },
], "State");

const siteTable = new Table("site-table", [
  { heading: "Site", value: (s) => s.name, cell: siteLink },
  { heading: "State", greatestFirst: true, value: urgency, cell: (s) => state(s.tone, s.label) },
  { heading: "Kind", value: (s) => s.kind },
  { heading: "Region", value: (s) => s.region },
  { heading: "Last heard", figure: true, greatestFirst: true, value: (s) => s.agoS, cell: (s) => ago(s.agoS) },
  { heading: "AUROC", figure: true, greatestFirst: true, hint: "Of its newest model, on the validation set", value: (s) => s.auroc, cell: (s) => auroc(s.auroc) },
  { heading: "Disagreement", figure: true, greatestFirst: true, hint: "How far its uploads are from the others', where 1 is as expected",
    value: (s) => s.disagreement, cell: (s) => orDash(s.disagreement, (d) => `${d.toFixed(1)}×`) },
  { heading: "Weight", figure: true, greatestFirst: true, hint: "The quality weight that its validation predictions earn, as a mean over the classes. The vote drops uploads that do not move with the others, whatever their weight.",
    value: (s) => s.weight, cell: (s) => (s.suspicions?.length ? "in doubt" : orDash(s.weight, qualityWeight)) },
  { heading: "Model age", figure: true, greatestFirst: true, hint: "In generations", value: (s) => s.age, cell: (s) => orDash(s.age, number) },
  { heading: "Shards", figure: true, greatestFirst: true, hint: "On which its upload counts", value: (s) => s.shards, cell: (s) => number(s.shards) },
  { heading: "Refusals", figure: true, greatestFirst: true, value: (s) => s.refusalCount, cell: (s) => number(s.refusalCount) },
  { heading: "Space", figure: true, greatestFirst: true, value: (s) => s.used_bytes, cell: (s) => bytes(s.used_bytes) },
], "State");

let latest = [];
let showsAll = false;

byId("filter").oninput = showTable;
onClick("filter", (text) => {
  byId("filter").value = text;
  showTable();
  byId("sites").scrollIntoView();
  byId("site-table").focus({ preventScroll: true });
});
onClick("all-sites", () => {
  showsAll = !showsAll;
  showTable();
});

export const silenceLimitS = (exchange) => Math.max(LEAST_SILENCE_S, SILENT_AFTER_GENERATIONS * seconds(exchange.generation_period));

export function showSites(exchange, enrolled, quality, coverage, activity) {
  const silentAfterS = silenceLimitS(exchange);
  latest = describeSites(enrolled, quality, coverage, activity, silentAfterS);
  const regions = describeRegions(latest.filter((s) => s.active));
  const dark = new Set(regions.filter((r) => r.tone === "bad").map((r) => r.name));
  for (const site of latest) diagnose(site, dark.has(site.region));
  showAttention(latest);
  showRegions(regions, silentAfterS);
  showTable();
}

// Joins what the four answers say of each site. Hospitals come first, since each is a voice.
function describeSites(enrolled, quality, coverage, activity, silentAfterS) {
  // These are Maps because a site may be named "constructor".
  const contacts = new Map(Object.entries(activity.sites));
  const contributions = new Map(Object.entries(coverage.contributions));
  const qualities = new Map(quality.sites.map((s) => [s.name, s]));
  return enrolled.toSorted((a, b) => (b.kind === "hospital") - (a.kind === "hospital")).map((site) => {
    const contact = contacts.get(site.name);
    const contribution = contributions.get(site.name);
    const judged = qualities.get(site.name);
    const idleS = site.idle_s ?? Infinity;
    const agoS = Math.min(contact?.ago_s ?? Infinity, idleS);
    const refusal = contact?.last_refusal;
    // A receipt since the refusal shows that the fault has been mended.
    const stillRefused = refusal && refusal.reason in REFUSALS && refusal.ago_s < Math.min(idleS, silentAfterS);
    const warningsOf = (wanted) => judged?.warnings.filter((_, i) => wanted(judged.warning_kinds[i]));
    const hasModel = site.highest_revision > 0;
    return {
      ...site,
      region: site.region || "(no region)",
      active: !site.withdrawn && !site.revoked,
      started: hasModel,
      agoS,
      silent: agoS > silentAfterS,
      age: hasModel ? Math.max(0, coverage.generation - site.model_generation) : undefined,
      stale: hasModel && site.model_generation < coverage.oldest_accepted,
      refusedFor: stillRefused ? refusal.reason : undefined,
      refusals: contact?.refusals ?? {},
      refusalCount: Object.values(contact?.refusals ?? {}).reduce((a, b) => a + b, 0),
      shards: contribution?.shards ?? 0,
      weight: contribution?.quality_weight,
      auroc: judged?.validation_auroc,
      unscored: quality.validation_items > 0 && contribution !== undefined && judged?.validation_auroc === null,
      disagreement: judged?.disagreement,
      suspicions: warningsOf((kind) => kind !== "no_skill" && kind !== "cannot_be_judged"),
      unjudged: warningsOf((kind) => kind === "cannot_be_judged"),
      lackOfSkill: warningsOf((kind) => kind === "no_skill"),
      advice: judged?.advice ?? [],
    };
  });
}

// Gives a site its problems, and the tone and label of the worst.
function diagnose(site, inDarkRegion) {
  site.inDarkRegion = inDarkRegion;
  // A revoked site's uploads still count until they expire, so its warnings still matter. Nothing else about it does.
  const possible = site.active ? PROBLEMS : PROBLEMS.slice(0, site.shards > 0 ? 1 : 0);
  site.problems = possible.map((kind) => ({ kind, sentences: kind.describe(site) || [] })).filter((p) => p.sentences.length > 0);
  const { tone, label } = site.problems[0]?.kind ?? ordinaryState(site);
  Object.assign(site, { tone, label });
}

function ordinaryState(site) {
  if (site.withdrawn) return { tone: "neutral", label: "Withdrawn" };
  if (site.revoked) return { tone: "neutral", label: "Revoked" };
  if (site.inDarkRegion && site.silent) return { tone: "warn", label: "Region is dark" };
  if (site.silent) return { tone: "neutral", label: "Away" };
  return { tone: "good", label: site.fixed_model ? "Fixed model" : "Working" };
}

function showAttention(sites) {
  const entries = PROBLEMS.flatMap((kind) => {
    const affected = sites.filter((s) => s.problems.some((p) => p.kind === kind));
    // A warning about predictions is particular to its site, so the first few are always spelled out.
    const fewEnough = affected.length <= SINGLE_ENTRIES && !kind.alwaysShared;
    const singly = kind.tone === "bad" || fewEnough ? SINGLE_SUSPECTS : 0;
    const rest = affected.slice(singly);
    return [...affected.slice(0, singly).map((site) => siteEntry(site, kind)), ...(rest.length ? [sharedEntry(rest, kind, singly > 0)] : [])];
  });
  const nothing = sites.length ? "No site has a warning." : prose("There is no site yet. Enrol one with `logitx site add`.");
  show(byId("attention-list"), entries.length ? entries : element("p", { class: "empty" }, nothing));
  showAnswer("attention-answer", attentionAnswer(sites));
}

const finding = (tone, ...content) => element("div", { class: `finding ${tone}` }, symbol(tone), element("div", {}, content));

const sentence = (text) => element("p", {}, prose(capitalised(text)), /[.?]$/.test(text) ? "" : ".");

const entryHeading = (who, kind, about) => element("p", { class: "heading" }, who, " ", element("b", { class: "toned" }, kind.label), " ", about);

function siteEntry(site, kind) {
  const about = element("span", { class: "muted" }, `${site.kind}, ${site.region}`);
  return finding(kind.tone, entryHeading(siteLink(site), kind, about), site.problems.find((p) => p.kind === kind).sentences.map(sentence));
}

function sharedEntry(sites, kind, afterOthers) {
  const beyond = sites.length - NAMES_IN_AN_ENTRY;
  return finding(kind.tone,
    entryHeading(element("b", {}, counted(sites.length, afterOthers ? "more site" : "site")), kind),
    sentence(kind.shared),
    element("div", { class: "chips" }, sites.slice(0, NAMES_IN_AN_ENTRY).map(siteLink), beyond > 0 && link("filter", kind.label, `and ${number(beyond)} more`)));
}

function attentionAnswer(sites) {
  const active = sites.filter((s) => s.active);
  const troubled = sites.filter((s) => s.problems.some((p) => p.kind.tone !== "neutral"));
  const suspects = troubled.filter((s) => s.tone === "bad");
  const others = troubled.filter((s) => s.tone !== "bad");
  const names = (list) => some(list.map((s) => s.name));
  const headline = counted(troubled.length, "site");
  if (suspects.length) {
    const rest = others.length ? ` ${counted(others.length, "other has", "others have")} a lesser problem.` : "";
    return { tone: "bad", headline, detail: `The predictions of ${names(suspects)} look wrong.${rest}` };
  }
  if (others.length) {
    const byProblem = [...Map.groupBy(others, (s) => s.label)];
    return { tone: "warn", headline, detail: byProblem.map(([label, list]) => `${label}: ${list.length > 2 ? counted(list.length, "site") : names(list)}.`).join(" ") };
  }
  const inTouch = active.filter((s) => !s.silent).length;
  const nothingToGoOn = (detail) => ({ tone: "neutral", headline: "Nothing to go on", detail });
  if (!active.some((s) => s.started)) return nothingToGoOn(active.length ? "No site has sent any predictions yet." : "No site is enrolled.");
  if (inTouch === 0) return nothingToGoOn("No site is in touch.");
  return { tone: "good", headline: "None", detail: `No site has a warning. ${number(inTouch)} of ${counted(active.length, "site is", "sites are")} in touch.` };
}

function describeRegions(sites) {
  const begun = sites.some((s) => s.started);
  return [...Map.groupBy(sites, (s) => s.region)].map(([name, members]) => {
    const inTouch = members.filter((s) => !s.silent).length;
    const share = inTouch / members.length;
    const agoS = members.reduce((least, s) => Math.min(least, s.agoS), Infinity);
    return { name, size: members.length, inTouch, share, agoS, ...regionState(share, begun) };
  }).sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
}

function regionState(share, begun) {
  if (!begun) return { tone: "neutral", label: "Not started" };
  if (share <= DARK_SHARE) return { tone: "bad", label: "Dark" };
  return share < DIM_SHARE ? { tone: "warn", label: "Mostly dark" } : { tone: "good", label: "In touch" };
}

function bar({ share, tone }) {
  return svg("svg", { class: `bar ${tone}`, "aria-hidden": "true" },
    svg("rect", { class: "track", width: "100%", height: "100%", rx: 4 }),
    svg("rect", { class: "fill", width: `${Math.round(100 * share)}%`, height: "100%", rx: 4 }));
}

function showRegions(regions, silentAfterS) {
  regionTable.show(regions, { rowClass: (r) => r.tone });
  show(byId("regions-note"), regions.length === 0 ? "Regions appear as their sites are enrolled."
    : `A site is in touch if it was heard from in the last ${duration(silentAfterS)}. A region is dark if at most a tenth of its sites are.`);
  showAnswer("regions-answer", regionsAnswer(regions, silentAfterS));
}

function regionsAnswer(regions, silentAfterS) {
  const dark = regions.filter((r) => r.tone === "bad");
  const dim = regions.filter((r) => r.tone === "warn");
  const silentIn = (list) => `In ${some(list.map((r) => r.name))}, ${
    counted(list.reduce((total, r) => total + r.size - r.inTouch, 0), "site has", "sites have")} been silent for over ${duration(silentAfterS)}.`;
  if (dark.length) {
    const rest = dim.length ? ` ${counted(dim.length, "more region is", "more regions are")} mostly dark.` : "";
    return { tone: "bad", headline: `${number(dark.length)} of ${counted(regions.length, "region")}`, detail: silentIn(dark) + rest };
  }
  if (dim.length) return { tone: "warn", headline: `${number(dim.length)} mostly dark`, detail: silentIn(dim) };
  if (!regions.some((r) => r.tone === "good")) return { tone: "neutral", headline: "Not started", detail: "No site has sent any predictions yet." };
  return { tone: "good", headline: "None", detail: regions.length === 1 ? "The one region is in touch." : `All ${number(regions.length)} regions are in touch.` };
}

// A filter that is the whole of a name, region, kind or state means only that, so that "site-1" does not also find "site-10".
function filtered(sites, filter) {
  const words = (s) => [s.name, s.region, s.kind, s.label, ...s.problems.map((p) => p.kind.label)].map((word) => word.toLowerCase());
  const exact = sites.filter((s) => words(s).includes(filter));
  return exact.length ? exact : sites.filter((s) => words(s).some((word) => word.includes(filter)));
}

function showTable() {
  const filter = byId("filter").value.trim().toLowerCase();
  const sites = filter ? filtered(latest, filter) : latest;
  const limit = showsAll ? MOST_ROWS : FIRST_ROWS;
  siteTable.show(sites, { limit });
  const toggle = sites.length > FIRST_ROWS && link("all-sites", "", showsAll ? "Show fewer" : `Show ${sites.length > MOST_ROWS ? number(MOST_ROWS) : "all"}`);
  if (sites.length === 0) show(byId("site-count"), filter ? "No site matches." : "There is no site yet.");
  else if (sites.length === 1) show(byId("site-count"), details(sites[0]));
  else show(byId("site-count"), `Showing ${number(Math.min(limit, sites.length))} of ${counted(sites.length, "site")}. `, toggle);
}

// All that there is to say of one site.
function details(site) {
  const refusals = Object.entries(site.refusals).map(([reason, n]) => `${number(n)} ${reason.replaceAll("_", " ")}`);
  const notes = [...site.advice, `It uses ${bytes(site.used_bytes)} of its quota of ${bytes(site.quota_bytes)}.`];
  if (refusals.length) notes.push(`Its recent refusals: ${refusals.join(", ")}.`);
  return [site.problems.map((p) => finding(p.kind.tone, p.sentences.map(sentence))), finding("neutral", notes.map(sentence))];
}
