import { byId, counted, element, explain, get, number, row, table } from "./page.js";

const link = (exchange, text, query) =>
  element("button", { className: "plain", onclick: () => search(exchange, query) }, text);

let asked = 0;

export async function search(exchange, query) {
  byId("query").value = query;
  const mine = ++asked;
  const found = await answer(exchange, query).catch((problem) => [element("p", { className: "bad" }, explain(problem))]);
  if (mine === asked) byId("found").replaceChildren(...found);
}

async function answer(exchange, query) {
  const shard = query.match(/^(\d+)(?:[: ]+(\d+))?$/);
  if (shard) return version(exchange, shard[1], shard[2]);
  if (query.split(":").length === 4) return fate(query);
  throw { detail: "Type a receipt id (exchange:shard:version:site), a shard's number, or shard:version." };
}

async function fate(id) {
  const exchange = id.split(":")[0];
  const r = await get(`exchanges/${encodeURIComponent(exchange)}/receipts/${encodeURIComponent(id)}`);
  const versionLink = (n) => link(exchange, `version ${n}`, `${r.shard}:${n}`);
  const ending = r.fate === "live" ? ["It is live: the newest version lists it."]
    : [r.fate === "expired" ? "It expired in " : `It was ${r.fate} in `, versionLink(r.end_version), "."];
  return [element("p", {}, `${r.site} sent shard ${r.shard} with revision ${r.revision}, a model of generation ${r.generation}. It was first listed in `,
    versionLink(r.version), ". ", ...ending)];
}

async function version(exchange, shard, n) {
  const v = await get(`exchanges/${exchange}/shards/${shard}${n ? `/versions/${n}` : ""}?labels=none&list=true`);
  const mean = (values) => values.reduce((a, b) => a + b) / values.length;
  const rows = (v.receipts ?? []).map((r) =>
    row("", link(exchange, r.id, r.id), r.site, r.revision, r.generation, number(mean(r.positives)), `${number(mean(r.quality_weight) / 1.28)}%`));
  return [
    element("p", {}, `Version ${v.number} of shard ${v.shard} was made in generation ${v.generation}, and lists ${counted(v.receipt_count, "receipt")}.`),
    element("div", {}, table(["receipt", "site", "revision", "generation", "mean positives", "mean quality weight"], rows)),
  ];
}
