// What became of a receipt? What is in a version?

import { byId, counted, element, explain, get, link, number, onClick, qualityWeight, show, state } from "./page.js";
import { Table } from "./table.js";

const mean = (values) => values.reduce((a, b) => a + b) / values.length;

const receiptTable = new Table("listed", [
  { heading: "Receipt", value: (r) => r.id, cell: (r) => link("query", r.id, r.id) },
  { heading: "Site", value: (r) => r.site },
  { heading: "Revision", figure: true, value: (r) => r.revision },
  { heading: "Generation", figure: true, value: (r) => r.generation },
  { heading: "Mean positives", figure: true, value: (r) => mean(r.positives), cell: (r) => number(mean(r.positives)) },
  { heading: "Mean quality weight", figure: true, value: (r) => mean(r.quality_weight), cell: (r) => qualityWeight(mean(r.quality_weight)) },
]);

// Only the answer to the latest search is shown.
let searches = 0;

onClick("query", (query) => search(query));
byId("search").onsubmit = (event) => {
  event.preventDefault();
  search(byId("query").value.trim());
};

export async function search(query) {
  byId("query").value = query;
  const mine = ++searches;
  const { words, receipts = [] } = await answer(query).catch((problem) => ({ words: state("warn", explain(problem)) }));
  if (mine !== searches) return;
  show(byId("found"), element("p", {}, words));
  receiptTable.show(receipts);
  byId("found").parentNode.scrollIntoView({ block: "nearest" });
}

export function clearSearch() {
  searches++;
  byId("query").value = "";
  show(byId("found"));
  receiptTable.show([]);
}

async function answer(query) {
  const shard = query.match(/^(\d+)(?:[: ]+(\d+))?$/);
  if (shard) return describeVersion(byId("exchange").value, shard[1], shard[2]);
  if (query.split(":").length === 4) return describeReceipt(query);
  throw { detail: "Type a receipt id (exchange:shard:version:site), a shard's number, or shard:version." };
}

async function describeReceipt(id) {
  const exchange = id.split(":")[0];
  const r = await get(`exchanges/${encodeURIComponent(exchange)}/receipts/${encodeURIComponent(id)}`);
  // A version is looked up in the exchange that the page shows, so that of another exchange gets no link.
  const version = (n) => (exchange === byId("exchange").value ? link("query", `${r.shard}:${n}`, `version ${n}`) : `version ${n}`);
  const ending = r.fate === "live" ? "It is live: the newest version lists it."
    : [r.fate === "expired" ? "It expired in " : `It was ${r.fate} in `, version(r.end_version), "."];
  const upload = `${r.site} sent shard ${r.shard} with revision ${r.revision}, a model of generation ${r.generation}.`;
  const elsewhere = exchange !== byId("exchange").value && `This receipt is of the exchange ${exchange}, not of the one that is shown. `;
  return { words: [elsewhere, upload, " It was first listed in ", version(r.version), ". ", ending] };
}

async function describeVersion(exchange, shard, n) {
  const v = await get(`exchanges/${exchange}/shards/${shard}${n ? `/versions/${n}` : ""}?labels=none&list=true`);
  return {
    words: `Version ${v.number} of shard ${v.shard} was made in generation ${v.generation}, and lists ${counted(v.receipt_count, "receipt")}.`,
    receipts: v.receipts ?? [],
  };
}
