// A line chart. Its key gives the newest values, or those under the pointer.

import { byId, element, show, svg } from "./page.js";

const MARGIN = { left: 44, right: 8, top: 26, bottom: 22 };
const PIXELS_PER_X_LABEL = 70;
const MARK_RADIUS = 8;

// The least of 1, 2, 5, 10, 20... times a power of ten that is not below n.
export function roundStep(n) {
  const power = 10 ** Math.floor(Math.log10(n));
  return power * [1, 2, 5, 10].find((multiple) => multiple * power >= n);
}

function multiples(step, from, to) {
  const values = [];
  for (let n = Math.ceil(from / step - 1e-9); n * step <= to + 1e-9; n++) values.push(n * step || 0); // never -0
  return values;
}

export class Chart {
  #box;
  #data;
  #pointerX;

  constructor(id) {
    this.#box = byId(id);
    show(this.#box, element("div", { class: "key" }), element("div", { class: "plot" }));
    this.#box.onpointermove = (event) => this.#point(event.clientX - this.#box.getBoundingClientRect().left);
    this.#box.onpointerleave = () => this.#point(undefined);
    new ResizeObserver(() => this.#draw()).observe(this.#box);
  }

  // The data has:
  //   title   what the chart shows, for those who cannot see it
  //   xs      rising numbers, one for each point
  //   lines   each with a label, a style and a value for each point, where null leaves a gap; and perhaps a note on its newest value
  //   x       step(least) for the distance between labels, label(x, step) for the axis, and describe(x) for the key
  //   y       the range that must be shown (low, high), label(y) for the axis, and describe(y) for the key
  //   marks   optional events, each with an x, a tone and a short label
  show(data) {
    this.#data = data;
    this.#draw();
  }

  #point(x) {
    this.#pointerX = x;
    this.#draw();
  }

  #draw() {
    const [key, plot] = this.#box.children;
    const width = this.#box.clientWidth;
    if (!this.#data || width === 0) return;
    const { title, xs, lines, x, y, marks = [] } = this.#data;
    const right = width - MARGIN.right;
    const span = xs.at(-1) - xs[0];
    const toX = (value) => (span ? MARGIN.left + ((value - xs[0]) / span) * (right - MARGIN.left) : (MARGIN.left + right) / 2);

    const distance = (i) => Math.abs(toX(xs[i]) - (this.#pointerX ?? width));
    const chosen = xs.reduce((best, _, i) => (distance(i) < distance(best) ? i : best), 0);
    const entries = lines.map((line) => keyEntry(line, y.describe(line.values[chosen]), chosen === xs.length - 1 && line.note));
    show(key, entries, element("span", {}, x.describe(xs[chosen])));

    // The key may have wrapped, so the height is known only now.
    const height = plot.clientHeight;
    const bottom = height - MARGIN.bottom;
    const yStep = roundStep((y.high - y.low) / 4);
    const low = Math.floor(y.low / yStep + 1e-9) * yStep;
    const high = Math.ceil(y.high / yStep - 1e-9) * yStep;
    const toY = (value) => bottom - ((value - low) / (high - low)) * (bottom - MARGIN.top);
    const xStep = x.step(Math.max(1, (span * PIXELS_PER_X_LABEL) / (right - MARGIN.left)));

    show(plot, svg("svg", { width, height, role: "img", "aria-label": title },
      svg("g", {}, multiples(yStep, low, high).map((value) => [
        svg("line", { class: "grid", x1: MARGIN.left, x2: right, y1: toY(value), y2: toY(value) }),
        svg("text", { x: MARGIN.left - 8, y: toY(value) + 4, "text-anchor": "end" }, y.label(value)),
      ])),
      svg("g", {}, multiples(xStep, xs[0], xs.at(-1)).map((value) =>
        svg("text", { x: toX(value), y: height - 4, "text-anchor": toX(value) > right - 20 ? "end" : "middle" }, x.label(value, xStep)))),
      svg("g", {}, drawMarks(marks, (value) => Math.min(toX(value), right), bottom)),
      lines.toReversed().map((line) => svg("path", { class: `series ${line.style}`, d: path(line.values, (i) => toX(xs[i]), toY) })),
      this.#pointerX !== undefined && svg("line", { class: "cursor", x1: toX(xs[chosen]), x2: toX(xs[chosen]), y1: MARGIN.top, y2: bottom }),
      lines.toReversed().map((line) => line.values[chosen] !== null &&
        svg("circle", { class: `point ${line.style}`, r: 4, cx: toX(xs[chosen]), cy: toY(line.values[chosen]) }))));
  }
}

function keyEntry(line, value, note) {
  const sample = svg("svg", { width: 20, height: 8, "aria-hidden": "true" }, svg("path", { class: `series ${line.style}`, d: "M1 4H19" }));
  return element("span", {}, sample, line.label, " ", element("b", {}, value), note && ` (${note})`);
}

// Each line is where its event happened. Its label moves to the left if it would cover that of a later event.
function drawMarks(marks, toX, bottom) {
  const labelY = MARGIN.top - MARK_RADIUS - 4;
  let labelX = Infinity;
  return marks.toReversed().map(({ x, tone, label }) => {
    labelX = Math.min(toX(x), labelX - 2 * MARK_RADIUS);
    return svg("g", { class: `mark ${tone}` },
      svg("path", { d: `M${labelX} ${labelY}L${toX(x)} ${MARGIN.top}V${bottom}` }),
      svg("circle", { cx: labelX, cy: labelY, r: MARK_RADIUS }),
      svg("text", { x: labelX, y: labelY + 3.5, "text-anchor": "middle" }, label));
  });
}

// A value between two gaps is drawn as a line of no length, which shows as a dot.
function path(values, toX, toY) {
  return values.map((value, i) => {
    if (value === null) return "";
    const point = `${toX(i).toFixed(1)} ${toY(value).toFixed(1)}`;
    return i === 0 || values[i - 1] === null ? `M${point}h0` : `L${point}`;
  }).join("");
}
