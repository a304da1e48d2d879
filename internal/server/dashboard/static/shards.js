// The two maps of the shards. They are drawn on canvases, since an exchange can have tens of thousands.

import { byId, counted, element, link, number, onClick, show } from "./page.js";
import { search } from "./search.js";

const VOICES_FOR_A_VOTE = 3;
const RANGES_NAMED = 40;
const LARGEST_SQUARE = 28;

// A viewer may not see who is on a shard, and gets the figures of the one that it chooses.
let mayLookUp = false;
let chosen;
let showChosen;

onClick("shard", (shard) => choose(Number(shard)));

byId("choose-shard").onsubmit = (event) => {
  event.preventDefault();
  choose(byId("shard-number").valueAsNumber);
};

function choose(shard) {
  if (mayLookUp) return search(String(shard));
  chosen = shard;
  showChosen();
  byId("chosen-shard").scrollIntoView({ block: "nearest" });
}

export function clearShard() {
  chosen = undefined;
}

export function showShards(exchange, { sites, hospitals, voices, newest, generation, shortage }, role) {
  byId("shard-number").max = sites.length - 1;
  mayLookUp = role !== "viewer";
  show(byId("shard-offer"), mayLookUp ? "Choose it to see who is on it." : "Choose it to see how many sites are on it.");
  const age = (shard) => generation - newest[shard];
  const describe = (shard) => (sites[shard] === 0 ? `Shard ${shard} has no upload`
    : `Shard ${shard}: ${counted(sites[shard], "site")}, with ${counted(hospitals[shard], "hospital")}, in ${counted(voices[shard], "voice")}. ` +
      `The newest model is ${counted(age(shard), "generation")} old.`);
  showChosen = () => show(byId("chosen-shard"), chosen < sites.length && describe(chosen));
  showChosen();
  const none = { style: "none", label: "No upload", has: (shard) => sites[shard] === 0 };
  const goal = shortage.hospital_goal;

  const grades = [
    none,
    { style: "failing", label: "Too few voices to vote", has: (shard) => voices[shard] < VOICES_FOR_A_VOTE },
    ...(goal > 0 ? [{ style: "poor", label: goal === 1 ? "No hospital" : `Under ${goal} hospitals`, has: (shard) => hospitals[shard] < goal }] : []),
    { style: "fine", label: "Enough", has: () => true },
  ];
  const graded = drawMap("coverage", sites.length, describe, grades);
  drawMap("freshness", sites.length, describe, [none, ...ageGrades(exchange.staleness_bound, age)]);
  show(byId("coverage-note"), grades.slice(0, -1).map((grade, i) => inWords(grade.label, [...graded.keys()].filter((shard) => graded[shard] === i))));
}

// As in "No upload: 3, 112 to 119". A square is too small for a finger, and cannot take the keyboard's focus.
function inWords(label, shards) {
  const ranges = [];
  for (const shard of shards) {
    if (ranges.at(-1)?.last === shard - 1) ranges.at(-1).last = shard;
    else ranges.push({ first: shard, last: shard });
  }
  const shardLink = (shard) => link("shard", shard, String(shard));
  const named = ranges.slice(0, RANGES_NAMED);
  const beyond = shards.filter((shard) => shard > named.at(-1).last).length;
  return shards.length > 0 && element("p", {}, `${label}: `,
    named.map(({ first, last }, i) => [i > 0 && ", ", shardLink(first), last > first && [" to ", shardLink(last)]]),
    beyond > 0 && ` and ${number(beyond)} more`);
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

// Each shard gets the first grade that it has, and the result has those.
function drawMap(id, shards, describe, grades) {
  const graded = Array.from({ length: shards }, (_, shard) => grades.findIndex((grade) => grade.has(shard)));
  const key = byId(`${id}-key`);
  show(key, grades.map((grade, i) => element("span", {},
    element("i", { class: `swatch ${grade.style}` }), grade.label, " ", element("b", {}, number(graded.filter((g) => g === i).length)))));
  const colours = [...key.querySelectorAll(".swatch")].map((swatch) => getComputedStyle(swatch).color);

  const canvas = byId(id);
  const width = canvas.clientWidth;
  if (width === 0) return graded;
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
  canvas.onclick = (event) => choose(under(event));
  return graded;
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
