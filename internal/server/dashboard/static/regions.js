// Which regions are dark?

import { URGENCY, ago, byId, counted, duration, element, link, number, show, showAnswer, some, state, svg } from "./page.js";
import { labelOf } from "./problems.js";
import { Table } from "./table.js";

const TONES = { not_started: "neutral", waiting: "neutral", dark: "bad", mostly_dark: "warn", in_touch: "good" };

const notStarted = (r) => r.sites > r.started && element("small", {}, `${number(r.sites - r.started)} not started`);

const table = new Table("region-table", [
  { heading: "Region", value: (r) => r.name, cell: (r) => link("filter", `region: ${r.name}`, r.name, "name") },
  { heading: "State", greatestFirst: true, value: (r) => URGENCY[r.tone], cell: (r) => state(r.tone, labelOf(r.state)) },
  { heading: "Sites in touch", figure: true, value: (r) => r.share, cell: (r) => [`${number(r.in_touch)} of ${number(r.started)}`, bar(r), notStarted(r)] },
  { heading: "Last heard", figure: true, greatestFirst: true, value: (r) => r.ago_s, cell: (r) => ago(r.ago_s) },
], "State");

export function showRegions(overview) {
  const regions = overview.regions.map((r) => ({ ...r, tone: TONES[r.state], share: r.in_touch / Math.max(r.started, 1) }));
  table.show(regions, { rowClass: (r) => r.tone });
  show(byId("regions-note"), regions.length === 0 ? "Regions appear as their sites are enrolled."
    : `A site is in touch if it was heard from in the last ${duration(overview.silent_after_s)}, and otherwise away. ` +
      "A region is dark if at most a tenth of its sites that have started are in touch.");
  showAnswer("regions-answer", answer(regions, overview.silent_after_s));
}

function bar({ share, tone }) {
  return svg("svg", { class: `bar ${tone}`, "aria-hidden": "true" },
    svg("rect", { class: "track", width: "100%", height: "100%", rx: 4 }),
    svg("rect", { class: "fill", width: `${Math.round(100 * share)}%`, height: "100%", rx: 4 }));
}

function answer(regions, silentAfterS) {
  const { bad: dark = [], warn: dim = [], good = [] } = Object.groupBy(regions, (r) => r.tone);
  const silentIn = (list) => `In ${some(list.map((r) => r.name))}, ${
    counted(list.reduce((total, r) => total + r.started - r.in_touch, 0), "site has", "sites have")} been silent for over ${duration(silentAfterS)}.`;
  if (regions.some((r) => r.state === "waiting")) return { tone: "neutral", headline: "Waiting", detail: "No site can be heard until you open the cluster." };
  if (dark.length) {
    const rest = dim.length ? ` ${counted(dim.length, "more region is", "more regions are")} mostly dark.` : "";
    return { tone: "bad", headline: `${number(dark.length)} of ${counted(regions.length, "region")}`, detail: silentIn(dark) + rest };
  }
  if (dim.length) return { tone: "warn", headline: `${number(dim.length)} mostly dark`, detail: silentIn(dim) };
  if (good.length === 0) return { tone: "neutral", headline: "Not started", detail: "No site has sent any predictions yet." };
  if (good.length < regions.length) return { tone: "good", headline: "None", detail: "Every region that has started is in touch." };
  return { tone: "good", headline: "None", detail: regions.length === 1 ? "The one region is in touch." : `All ${number(regions.length)} regions are in touch.` };
}
