// The two maps of the shards. They are drawn on canvases, since an exchange can have tens of thousands.

import { byId, counted, element, link, number, show } from "./page.js";
import { search } from "./search.js";

const VOICES_FOR_A_VOTE = 3;
const THINNEST_NAMED = 5;
const LARGEST_SQUARE = 28;

export function showShards(exchange, { sites, hospitals, voices, newest, generation, shortage }) {
  const age = (shard) => generation - newest[shard];
  const describe = (shard) => (sites[shard] === 0 ? `Shard ${shard} has no upload`
    : `Shard ${shard}: ${counted(sites[shard], "site")}, with ${counted(hospitals[shard], "hospital")}, in ${counted(voices[shard], "voice")}. ` +
      `The newest model is ${counted(age(shard), "generation")} old.`);
  const none = { style: "none", label: "No upload", has: (shard) => sites[shard] === 0 };
  const goal = shortage.hospital_goal;

  drawMap("coverage", sites.length, describe, [
    none,
    { style: "failing", label: "Too few voices to vote", has: (shard) => voices[shard] < VOICES_FOR_A_VOTE },
    ...(goal > 0 ? [{ style: "poor", label: goal === 1 ? "No hospital" : `Under ${goal} hospitals`, has: (shard) => hospitals[shard] < goal }] : []),
    { style: "fine", label: "Enough", has: () => true },
  ]);
  drawMap("freshness", sites.length, describe, [none, ...ageGrades(exchange.staleness_bound, age)]);

  const thin = [...sites.keys()].filter((shard) => sites[shard] > 0 && (voices[shard] < VOICES_FOR_A_VOTE || hospitals[shard] < goal));
  const thinnest = thin.sort((a, b) => voices[a] - voices[b]).slice(0, THINNEST_NAMED);
  show(byId("coverage-note"), thinnest.length > 0 && ["Fewest voices:", thinnest.map((shard, i) => [i ? ", " : " ", link("query", shard, `shard ${shard}`)])]);
}

// The oldest age of each grade follows from the staleness bound. A small bound leaves some grades unused.
function ageGrades(bound, age) {
  const grades = [];
  let from = 0;
  for (const [style, oldest] of [["fine", Math.min(1, bound)], ["fair", bound >> 1], ["poor", bound]]) {
    if (oldest < from) continue;
    grades.push({ style, label: from === oldest ? `Age ${from}` : `Age ${from}–${oldest}`, has: (shard) => age(shard) <= oldest });
    from = oldest + 1;
  }
  return [...grades, { style: "failing", label: "Stale", has: () => true }];
}

// Each shard gets the first grade that it has.
function drawMap(id, shards, describe, grades) {
  const graded = Array.from({ length: shards }, (_, shard) => grades.findIndex((grade) => grade.has(shard)));
  const key = byId(`${id}-key`);
  show(key, grades.map((grade, i) => element("span", {},
    element("i", { class: `swatch ${grade.style}` }), grade.label, " ", element("b", {}, number(graded.filter((g) => g === i).length)))));
  const colours = [...key.querySelectorAll(".swatch")].map((swatch) => getComputedStyle(swatch).color);

  const canvas = byId(id);
  const width = canvas.clientWidth;
  if (width === 0) return;
  const columns = Math.max(Math.ceil(width / LARGEST_SQUARE), Math.ceil(Math.sqrt(shards * 3)));
  const size = width / columns;
  canvas.width = width * devicePixelRatio;
  canvas.height = Math.ceil(shards / columns) * size * devicePixelRatio;
  const context = canvas.getContext("2d");
  // Squares begin and end on whole pixels of the screen, or the map would show stripes that mean nothing.
  const edge = (n) => Math.round(n * size * devicePixelRatio);
  const gap = size * devicePixelRatio > 4 ? Math.ceil(size / 12) : 0;
  graded.forEach((grade, shard) => {
    const column = shard % columns;
    const row = Math.floor(shard / columns);
    context.fillStyle = colours[grade];
    context.strokeStyle = colours[grade];
    drawShape(context, grades[grade].style, edge(column), edge(row), edge(column + 1) - edge(column) - gap, edge(row + 1) - edge(row) - gap);
  });

  const under = (event) => Math.min(Math.floor(event.offsetY / size) * columns + Math.floor(event.offsetX / size), shards - 1);
  canvas.onmousemove = (event) => { canvas.title = describe(under(event)); };
  canvas.onclick = (event) => search(String(under(event)));
}

// The shapes are those of the swatches, so that the grades can be told apart without their colours.
function drawShape(context, style, x, y, width, height) {
  context.beginPath();
  if (style === "none") {
    context.strokeRect(x + 0.5, y + 0.5, width - 1, height - 1);
  } else if (style === "poor") {
    context.ellipse(x + width / 2, y + height / 2, width / 2, height / 2, 0, 0, 2 * Math.PI);
  } else if (style === "failing") {
    context.moveTo(x + width / 2, y);
    context.lineTo(x + width, y + height);
    context.lineTo(x, y + height);
  } else {
    context.rect(x, y, width, height);
  }
  context.fill();
}
