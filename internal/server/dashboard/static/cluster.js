// The state of the nodes, and the charts of their traffic. None of this needs a majority.

import { Chart } from "./chart.js";
import { byId, bytes, counted, element, number, prose, show, some, state } from "./page.js";

const NODE_TONES = { sound: "good", stalled: "bad", diverged: "bad", unreachable: "bad" };
const EVENTS = {
  silent: { tone: "bad", words: "stopped answering" },
  not_serving: { tone: "warn", words: "could not serve" },
  serving: { tone: "good", words: "began to serve" },
};
// Events of one kind share a mark if they are within this many of the chart's steps.
const STEPS_IN_A_MARK = 5;
const MOST_MARKS = 20;
const ROUND_SECONDS = [30, 60, 120, 300, 600, 900, 1800, 3600, 2 * 3600, 3 * 3600, 6 * 3600, 12 * 3600];

const rates = new Chart("rates");
const waits = new Chart("waits");

function verdictOf(status) {
  if (!status) return { tone: "neutral", words: "Unknown", brief: "The cluster's state is unknown" };
  if (status.serving && status.closed) return { tone: "bad", words: "Closed to sites and readers", brief: "The cluster is closed until you open it" };
  if (status.healthy && !status.attention) return { tone: "good", words: "Healthy", brief: "The cluster is running" };
  if (status.serving) return { tone: "warn", words: "Serving, needs attention", brief: "The cluster needs attention" };
  return { tone: "bad", words: "Not serving", brief: "The cluster is not serving" };
}

// The status is undefined if this node has not answered.
export function showCluster(status) {
  const { tone, words, brief } = verdictOf(status);
  show(byId("verdict"), state(tone, words));
  show(byId("cluster-brief"), state(tone, brief));
  show(byId("summary"), status?.summary.map((line) => element("p", {}, prose(line))));
  show(byId("nodes"), status?.nodes.map(nodeCard));
}

function nodeCard(node) {
  const words = node.leads && node.state === "sound" ? "leads" : node.state.replaceAll("_", " ");
  const space = `${bytes(node.payload_bytes)} uploads, ${bytes(node.state_bytes)} state, ${bytes(node.free_bytes)} free`;
  return element("div", { title: node.why ?? node.address },
    element("b", {}, node.name), " ", state(NODE_TONES[node.state] ?? "warn", words),
    Boolean(node.disk_full) && state("bad", "disk full"),
    Boolean(node.disk_trouble) && state("bad", "disk trouble"),
    node.overdue_payloads > 0 && state("warn", `lacks ${counted(node.overdue_payloads, "upload")}`),
    element("p", { class: "hint" }, node.state === "unreachable" ? "No answer" : space));
}

const unixSeconds = (time) => Date.parse(time) / 1000;

function clock(unixS, withSeconds) {
  return new Date(unixS * 1000).toLocaleTimeString("en-GB", { timeStyle: withSeconds ? "medium" : "short" });
}

export function showTraffic({ points, unknown_points: unknown = 0, events, end, step_s: stepS }) {
  const xs = points.map((_, i) => unixSeconds(end) - (points.length - 1 - i) * stepS);
  const marks = groupEvents(events, stepS).map((mark, i) => ({ ...mark, x: Math.max(mark.x, xs[0]), label: String(i + 1) }));
  const withSeconds = stepS < 10;
  const x = {
    step: (least) => ROUND_SECONDS.find((s) => s >= least) ?? ROUND_SECONDS.at(-1),
    label: (unixS, step) => clock(unixS, step < 60),
    describe: (unixS) => `at ${clock(unixS, withSeconds)}`,
  };
  const draw = (chart, title, lines) => {
    const high = Math.max(4, ...lines.flatMap((line) => line.values));
    chart.show({ title, xs, lines, marks, x, y: { low: 0, high, label: number, describe: (value) => (value === null ? "–" : number(value)) } });
  };
  const rate = (field) => points.map((p, i) => (i < unknown ? null : p[field]));
  draw(rates, "Receipts, reads and refusals each second", [
    { label: "Receipts", style: "main", values: rate("receipts_per_s") },
    { label: "Reads", style: "beside", values: rate("reads_per_s") },
    { label: "Refusals", style: "trouble", values: rate("refusals_per_s") },
  ]);
  // A step with no receipt has no wait, which is not a wait of 0.
  draw(waits, "The median and the 99th percentile of the wait for a receipt", [
    { label: "Median", style: "main", values: points.map((p) => p.p50_ms || null) },
    { label: "Slowest 1%", style: "beside", values: points.map((p) => p.p99_ms || null) },
  ]);
  show(byId("events"), marks.map((mark) => element("li", { class: mark.tone },
    element("i", {}, mark.label), element("span", { class: "muted" }, clock(mark.x, true)), ` ${some([...mark.nodes].sort())} ${mark.words}`)));
}

function groupEvents(events, stepS) {
  const marks = [];
  for (const { time, node, kind } of events) {
    const x = unixSeconds(time);
    const last = marks.at(-1);
    if (last?.kind === kind && x - last.x <= STEPS_IN_A_MARK * stepS) last.nodes.add(node);
    else marks.push({ x, kind, nodes: new Set([node]), ...EVENTS[kind] });
  }
  return marks.slice(-MOST_MARKS);
}
