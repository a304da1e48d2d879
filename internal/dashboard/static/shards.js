import { byId, context, counted, number, showKey } from "./page.js";

const NONE = { colour: "#8d99ae44", label: "none" };
const COVERAGE = [
  NONE,
  { colour: "#d1495b", label: "1–2 sites" },
  { colour: "#edae49", label: "3–9" },
  { colour: "#86cdd2", label: "10+, no hospital" },
  { colour: "#0b7a83", label: "10+ and a hospital" },
];

// The oldest age of each colour follows from the staleness bound. A small bound leaves some colours unused.
function freshnessKey(bound) {
  const steps = [["#0b7a83", Math.min(1, bound)], ["#86cdd2", bound >> 1], ["#edae49", bound]];
  const key = [{ ...NONE, oldest: -1 }];
  for (const [colour, oldest] of steps) {
    const from = key.at(-1).oldest + 1;
    if (oldest >= from) key.push({ colour, oldest, label: from === oldest ? `${from}` : `${from}–${oldest}` });
  }
  return [...key, { colour: "#d1495b", oldest: Infinity, label: "stale" }];
}

export function showShards(exchange, { sites, hospitals, newest, generation }, open) {
  const ages = freshnessKey(exchange.staleness_bound), age = (s) => generation - newest[s];
  const coverage = sites.map((n, s) => (n === 0 ? 0 : n < 3 ? 1 : n < 10 ? 2 : hospitals[s] ? 4 : 3));
  const freshness = sites.map((n, s) => (n === 0 ? 0 : ages.findIndex((k) => age(s) <= k.oldest)));
  const describe = (s) => `shard ${s}: ${counted(sites[s], "site")}, with ${counted(hospitals[s], "hospital")}` +
    (sites[s] ? `; the newest model is ${counted(age(s), "generation")} old` : "");
  const count = (grades, test) => number(grades.filter(test).length);

  draw("coverage", COVERAGE, coverage, describe, open);
  draw("freshness", ages, freshness, describe, open);
  byId("coverage-note").textContent =
    `${count(sites, (n) => n >= 10)} of ${number(sites.length)} have 10 sites or more, and ${count(hospitals, Boolean)} have a hospital.`;
  byId("freshness-note").textContent =
    `${count(freshness, (g, s) => g > 0 && age(s) <= 1)} have a model of this generation or the last; ${count(freshness, (g) => g === ages.length - 1)} have only stale ones.`;
}

function draw(id, key, grades, describe, open) {
  showKey(`${id}-key`, key);
  const canvas = byId(id);
  const columns = Math.max(20, Math.ceil(Math.sqrt(grades.length * 2.5)));
  const size = canvas.clientWidth / columns, gap = size > 4 ? 1 : 0;
  const [c] = context(canvas, Math.ceil(grades.length / columns) * size);
  grades.forEach((grade, s) => {
    c.fillStyle = key[grade].colour;
    c.fillRect((s % columns) * size, Math.floor(s / columns) * size, size - gap, size - gap);
  });
  const under = (e) => Math.min(Math.floor(e.offsetY / size) * columns + Math.floor(e.offsetX / size), grades.length - 1);
  canvas.onmousemove = (e) => { canvas.title = describe(under(e)); };
  canvas.onclick = (e) => open(String(under(e)));
}
