// Which sites need attention? Every problem is spelled out in the list, and the table of all sites only adds detail.
// The coordinator filters and sorts the table, and sends one page of it.

import {
  ago, auroc, byId, bytes, capitalised, counted, duration, element, link, number, onClick, prose, qualityWeight,
  show, showAnswer, some, state, symbol,
} from "./page.js";
import { kindOf } from "./problems.js";
import { Table } from "./table.js";

// Beyond these, sites that have the same problem share an entry, and the rest of an entry's names are left to the table.
const SINGLE_SUSPECTS = 6;
const SINGLE_ENTRIES = 2;
const NAMES_IN_AN_ENTRY = 18;
const FEW_ROWS = 10;
const MANY_ROWS = 100;

let generation;
let oldestAccepted;
let shownQuery;
let offset = 0;
let matches = 0;
let limit = FEW_ROWS;
let fetchPage;

const orDash = (value, format) => (value === undefined ? "–" : format(value));
const siteLink = (site) => link("filter", `site: ${site.name}`, site.name, "name");
const sum = (values) => values.reduce((a, b) => a + b, 0);
const figure = (heading, key, cell, hint) => ({ heading, key, cell, hint, figure: true, greatestFirst: true });

const isStale = (s) => s.highest_revision > 0 && s.model_generation < oldestAccepted;

// A site has one state, which may hide these.
function stateCell(s) {
  const { tone, label } = kindOf(s.state);
  const notes = [isStale(s) && s.state !== "model_too_old" && "stale", s.mutes?.length > 0 && `muted in ${counted(s.mutes.length, "class", "classes")}`];
  return [state(tone, label), notes.filter(Boolean).map((note) => element("small", {}, note))];
}

const table = new Table("site-table", [
  { heading: "Site", key: "name", cell: siteLink },
  { heading: "State", key: "state", greatestFirst: true, cell: stateCell },
  { heading: "Kind", key: "kind", optional: true, cell: (s) => s.kind },
  { heading: "Region", key: "region", optional: true, cell: (s) => s.region },
  figure("Last heard", "ago_s", (s) => ago(s.ago_s)),
  figure("Last upload", "idle_s", (s) => ago(s.idle_s)),
  figure("AUROC", "validation_auroc", (s) => auroc(s.validation_auroc), "Of its newest model, on the validation set"),
  figure("Disagreement", "disagreement", (s) => orDash(s.disagreement, (d) => `${d.toFixed(1)}×`), "How far its uploads are from the others', where 1 is as expected"),
  figure("Weight", "quality_weight", (s) => (s.state === "suspect_predictions" ? "in doubt" : orDash(s.quality_weight, qualityWeight)),
    "The quality weight that its validation predictions earn, as a mean over the classes. The vote drops uploads that do not move with the others, whatever their weight."),
  figure("Model age", "model_age", (s) => (s.highest_revision > 0 ? number(Math.max(0, generation - s.model_generation)) : "–"), "In generations"),
  figure("Shards", "shards", (s) => number(s.shards), "On which its upload counts"),
  figure("Refusals", "refusals", (s) => number(sum(Object.values(s.refusals ?? {})))),
  figure("Space", "used_bytes", (s) => bytes(s.used_bytes)),
], "State", () => turnTo(0));

function turnTo(first) {
  offset = first;
  fetchPage();
}

function goToTable() {
  turnTo(0);
  byId("sites").scrollIntoView();
  byId("site-table").focus({ preventScroll: true });
}

byId("filter").oninput = () => turnTo(0);
onClick("filter", (text) => {
  byId("filter").value = text;
  goToTable();
});
// Presses can come faster than pages, so the buttons' own state may be out of date.
onClick("turn", (pages) => {
  const first = offset + limit * pages;
  if (first >= 0 && first < matches) turnTo(first);
});
onClick("rows", () => {
  limit = limit === FEW_ROWS ? MANY_ROWS : FEW_ROWS;
  goToTable();
});

export function onOtherPage(handle) {
  fetchPage = handle;
}

export const pageQuery = () => new URLSearchParams({ filter: byId("filter").value, sort: table.sortKey, offset, limit });

export function clearFilter() {
  byId("filter").value = "";
  offset = 0;
}

// Rows that were fetched for another filter, order or page must not pass for the answer to this one.
export function dropOtherRows() {
  if (String(pageQuery()) === shownQuery) return;
  table.show([]);
  show(byId("site-count"), "These sites cannot be listed until the cluster answers again.");
}

export function showSites(overview) {
  generation = overview.coverage.generation;
  oldestAccepted = overview.coverage.oldest_accepted;
  shownQuery = String(pageQuery());
  const problems = overview.problems.map((p) => ({ ...p, ...kindOf(p.problem) }));
  const nothing = overview.totals.enrolled ? "No site has a warning." : prose("There is no site yet. Enrol one with `logitx site add`.");
  show(byId("attention-list"), problems.length ? problems.map(entries) : element("p", { class: "empty" }, nothing));
  showAnswer("attention-answer", answer(problems, overview.totals));
  showTable(overview);
}

function entries(problem) {
  // A warning about predictions is particular to its site, so the first few are always spelled out.
  const fewEnough = problem.count <= SINGLE_ENTRIES && !problem.alwaysShared;
  const singly = problem.sites.slice(0, problem.tone === "bad" || fewEnough ? SINGLE_SUSPECTS : 0);
  return [singly.map((site) => siteEntry(site, problem)), problem.count > singly.length && sharedEntry(problem, singly.length)];
}

const finding = (tone, ...content) => element("div", { class: `finding ${tone}` }, symbol(tone), element("div", {}, content));

const sentence = (text) => element("p", {}, prose(capitalised(text)), /[.?]$/.test(text) ? "" : ".");

const entryHeading = (who, problem, about) => element("p", { class: "heading" }, who, " ", element("b", { class: "toned" }, problem.label), " ", about);

function siteEntry(site, problem) {
  const about = element("span", { class: "muted" }, `${site.kind}, ${site.region}`);
  return finding(problem.tone, entryHeading(siteLink(site), problem, about), problem.describe(site, generation).map(sentence));
}

function sharedEntry(problem, spelledOut) {
  const rest = problem.count - spelledOut;
  const named = problem.sites.slice(spelledOut, spelledOut + NAMES_IN_AN_ENTRY);
  return finding(problem.tone,
    entryHeading(element("b", {}, counted(rest, spelledOut ? "more site" : "site")), problem),
    sentence(problem.shared),
    element("div", { class: "chips" }, named.map(siteLink), rest > named.length && link("filter", problem.label, `and ${number(rest - named.length)} more`)));
}

function answer(problems, totals) {
  const suspects = problems.find((p) => p.tone === "bad");
  const lesser = problems.filter((p) => p.tone === "warn" && p.worst_of > 0);
  const others = sum(lesser.map((p) => p.worst_of));
  const names = (problem) => problem.sites.filter((s) => s.state === problem.problem).map((s) => s.name);
  if (suspects) {
    const rest = others ? ` ${counted(others, "other has", "others have")} a lesser problem.` : "";
    return { tone: "bad", headline: counted(suspects.count + others, "site"), detail: `The predictions of ${some(names(suspects), 3, suspects.count)} look wrong.${rest}` };
  }
  if (others) {
    const who = (p) => (p.worst_of > Math.min(2, names(p).length) ? counted(p.worst_of, "site") : some(names(p)));
    return { tone: "warn", headline: counted(others, "site"), detail: lesser.map((p) => `${p.label}: ${who(p)}.`).join(" ") };
  }
  const nothingToGoOn = (detail) => ({ tone: "neutral", headline: "Nothing to go on", detail });
  if (totals.started === 0) return nothingToGoOn(totals.active ? "No site has sent any predictions yet." : "No site is enrolled.");
  if (totals.in_touch === 0) return nothingToGoOn("No site is in touch.");
  return { tone: "good", headline: "None", detail: `No site has a warning. ${number(totals.in_touch)} of ${counted(totals.started, "site is", "sites are")} in touch.` };
}

function showTable({ sites, matching, totals, silent_after_s: silentAfterS }) {
  if (sites.length === 0 && offset > 0) return turnTo(0); // fewer sites match than before
  matches = matching;
  table.show(sites);
  if (matching === 0) return show(byId("site-count"), totals.enrolled ? "No site matches." : "There is no site yet.");
  if (matching === 1) return show(byId("site-count"), details(sites[0], silentAfterS));
  const end = offset + sites.length;
  show(byId("site-count"), element("div", { class: "chips pages" },
    matching > limit && [turnButton(-1, "Previous", offset > 0), turnButton(1, "Next", end < matching)],
    `Showing ${number(offset + 1)} to ${number(end)} of ${counted(matching, "site")}.`,
    matching > FEW_ROWS && link("rows", "", limit === FEW_ROWS ? "Show more" : "Show fewer")));
}

// It keeps its place, and the focus, even where there is no page to turn to.
function turnButton(pages, text, possible) {
  const button = link("turn", pages, text);
  button.setAttribute("aria-disabled", String(!possible));
  return button;
}

// All that there is to say of one site.
function details(site, silentAfterS) {
  const refusals = Object.entries(site.refusals ?? {}).map(([reason, n]) => `${number(n)} ${reason.replaceAll("_", " ")}`);
  const notes = [
    site.state === "away" && `It is away: nothing has been heard from it for over ${duration(silentAfterS)}, which is ordinary for a clinic with a poor link.`,
    site.state === "waiting" && "It waits for `logitx open`, since the cluster is closed to sites.",
    site.receipts > 0 && site.shards === 0 &&
      `It no longer counts in the consensus, since ${site.quality_weight === undefined ? "none of its uploads is left there" : "its uploads abstain from every class"}.`,
    ...site.advice ?? [],
    `It is a ${site.kind} in ${site.region}.`,
    `It uses ${bytes(site.used_bytes)} of its quota of ${bytes(site.quota_bytes)}.`,
    refusals.length > 0 && `Its recent refusals: ${refusals.join(", ")}.`,
  ];
  const problems = (site.problems ?? []).map(kindOf);
  return [problems.map((p) => finding(p.tone, p.describe(site, generation).map(sentence))), finding("neutral", notes.filter(Boolean).map(sentence))];
}
