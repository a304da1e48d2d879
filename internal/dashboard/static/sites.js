import { byId, bytes, counted, duration, element, number, row, table } from "./page.js";

// Rows are made only for open regions, and only so many, so the table stays quick at any size.
const MAX_ROWS = 1000;
const NEAR_QUOTA = 0.9;
const opened = new Set();
let latest = [];

export function showSites(exchange, sites, coverage, activity) {
  // Maps, since a site may be named "constructor".
  const [contacts, voices] = [activity.sites, coverage.voices].map((byName) => new Map(Object.entries(byName)));
  latest = sites.map((site) => {
    const contact = contacts.get(site.name), voice = voices.get(site.name);
    const age = site.highest_revision ? coverage.generation - site.model_generation : undefined;
    return {
      ...site, age, voice,
      ago: Math.min(contact?.ago_s ?? Infinity, site.idle_s ?? Infinity),
      stale: age > exchange.staleness_bound,
      nearQuota: !site.withdrawn && !site.revoked && site.used_bytes >= NEAR_QUOTA * site.quota_bytes,
      refusals: contact?.refusals ?? {},
    };
  });
  // New rows would take the selection from someone who is copying a name.
  if (getSelection().isCollapsed || !byId("regions").contains(getSelection().anchorNode)) render();
}

byId("filter").oninput = render;

const ago = (s) => (s === Infinity ? "never" : `${duration(s)} ago`);
const sum = (sites, of) => sites.reduce((total, site) => total + of(site), 0);
const median = (values) => values.sort((a, b) => (a < b ? -1 : 1))[values.length >> 1];
const marked = (bad, text) => element("span", { className: bad ? "bad" : "" }, text);

function refusals(sites) {
  const counts = new Map();
  for (const [reason, n] of sites.flatMap((s) => Object.entries(s.refusals))) counts.set(reason, (counts.get(reason) ?? 0) + n);
  return [...counts].sort((a, b) => b[1] - a[1]).map(([reason, n]) => `${number(n)} ${reason}`).join(", ");
}

function siteRow(s) {
  const state = s.withdrawn ? "withdrawn" : s.revoked ? "revoked" : "";
  return row("site", s.name, marked(state, state || s.kind), ago(s.ago), marked(s.stale, s.age ?? ""),
    number(s.voice?.shards ?? 0), s.voice ? number(s.voice.positives) : "",
    s.voice ? marked(s.voice.quality_weight < 1, `${number(s.voice.quality_weight / 1.28)}%`) : "",
    marked(s.nearQuota, `${bytes(s.used_bytes)} of ${bytes(s.quota_bytes)}`), refusals([s]));
}

function regionRow(name, sites, open) {
  const onclick = () => { opened.delete(name) || opened.add(name); render(); };
  const toggle = element("button", { className: "plain", onclick, ariaExpanded: open, value: name }, `${open ? "▾" : "▸"} ${name}`);
  const heard = sites.filter((s) => s.voice), stale = sites.filter((s) => s.stale).length;
  const nearQuota = sites.filter((s) => s.nearQuota).length;
  const typical = (of) => (heard.length ? number(median(heard.map(of))) : "");
  return row("region", toggle, counted(sites.length, "site"), ago(median(sites.map((s) => s.ago))),
    element("span", {}, typical((s) => s.age), marked(true, stale ? ` (${counted(stale, "site")} stale)` : "")),
    number(sum(heard, (s) => s.voice.shards)), typical((s) => s.voice.positives),
    heard.length ? `${typical((s) => s.voice.quality_weight / 1.28)}%` : "",
    element("span", {}, bytes(sum(sites, (s) => s.used_bytes)), marked(true, nearQuota ? ` (${counted(nearQuota, "site")} near the quota)` : "")),
    refusals(sites));
}

function render() {
  const filter = byId("filter").value.trim().toLowerCase();
  const regions = Map.groupBy(latest.filter((s) => s.name.toLowerCase().includes(filter)), (s) => s.region || "no region");
  const rows = [];
  for (const name of [...regions.keys()].sort()) {
    const sites = regions.get(name), open = Boolean(filter) || opened.has(name);
    rows.push(regionRow(name, sites, open));
    if (!open) continue;
    const shown = sites.slice(0, Math.max(0, MAX_ROWS - rows.length));
    rows.push(...shown.map(siteRow));
    if (shown.length < sites.length) rows.push(row("site muted", `${number(sites.length - shown.length)} more: use the filter`));
  }
  const regionsBox = byId("regions"), focused = regionsBox.contains(document.activeElement) && document.activeElement.value;
  regionsBox.replaceChildren(rows.length
    ? table(["", "", "last contact", "model's age", "live shards", "positives", "quality weight", "space", "refusals"], rows)
    : element("p", {}, filter ? "No site has that in its name." : "No site yet: run logitx site add."));
  [...regionsBox.querySelectorAll("button")].find((b) => b.value === focused)?.focus({ preventScroll: true });
}
