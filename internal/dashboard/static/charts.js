import { byId, context, duration, number, showKey } from "./page.js";

const RATES = [
  { field: "receipts_per_s", label: "receipts", colour: "#14919b" },
  { field: "refusals_per_s", label: "refusals", colour: "#d1495b" },
  { field: "reads_per_s", label: "reads", colour: "#8d99ae" },
];
const WAITS = [
  { field: "p50_ms", label: "median", colour: "#14919b", gaps: true },
  { field: "p99_ms", label: "99%", colour: "#e09f3e", gaps: true },
];

export function showActivity(activity) {
  chart("rates", "rate-key", RATES, activity);
  chart("waits", "wait-key", WAITS, activity);
}

// The least of 1, 2, 4, 6, 10, 20... that is not below n; each has a round half.
function roundUp(n) {
  const power = 10 ** Math.floor(Math.log10(n));
  return power * [1, 2, 4, 6, 10].find((m) => m * power >= n);
}

function chart(id, keyId, lines, { points, step_s }) {
  showKey(keyId, lines.map((l) => ({ ...l, label: `${l.label} ${number(points.at(-1)[l.field])}` })));
  const canvas = byId(id), height = canvas.clientHeight;
  const [c, width] = context(canvas, height);
  const top = roundUp(Math.max(1, ...lines.flatMap((l) => points.map((p) => p[l.field]))));
  const x = (i) => 50 + (i * (width - 52)) / (points.length - 1);
  const y = (v) => height - 20 - (v * (height - 28)) / top;

  c.font = "11px system-ui, sans-serif";
  c.fillStyle = "#7d8c95";
  c.textAlign = "right";
  for (const v of [0, top / 2, top]) {
    c.fillText(number(v), 44, y(v) + 4);
    c.fillRect(x(0), y(v), width, 0.3);
  }
  c.fillText("now", width, height - 3);
  c.textAlign = "left";
  c.fillText(`${duration(step_s * points.length)} ago`, x(0), height - 3);

  c.lineWidth = 1.7;
  c.lineJoin = c.lineCap = "round";
  for (const { field, colour, gaps } of lines.toReversed()) {
    c.strokeStyle = colour;
    c.beginPath();
    points.forEach((p, i) => {
      if (gaps && !p[field]) return; // no receipt, so no wait
      if (gaps && !points[i - 1]?.[field]) c.moveTo(x(i) - 0.1, y(p[field]));
      c.lineTo(x(i), y(p[field]));
    });
    c.stroke();
  }
}
