// What every part of the page uses: the API, and making elements. Text only ever becomes text nodes.

export const byId = (id) => document.getElementById(id);

export function element(tag, properties, ...children) {
  const e = Object.assign(document.createElement(tag), properties);
  e.append(...children);
  return e;
}

export const row = (className, ...cells) => element("tr", { className }, ...cells.map((cell) => element("td", {}, cell)));

export const table = (headings, rows) =>
  element("table", {}, element("tr", {}, ...headings.map((h) => element("th", {}, h))), ...rows);

export function showKey(id, entries) {
  byId(id).replaceChildren(...entries.map(({ colour, label }) => {
    const swatch = element("i");
    swatch.style.background = colour;
    return element("span", {}, swatch, label);
  }));
}

// Gives a context that draws in CSS pixels, sharply on any screen.
export function context(canvas, height) {
  const width = canvas.clientWidth;
  [canvas.width, canvas.height] = [width * devicePixelRatio, height * devicePixelRatio];
  const c = canvas.getContext("2d");
  c.scale(devicePixelRatio, devicePixelRatio);
  return [c, width];
}

export const number = (n) => n.toLocaleString("en", { maximumFractionDigits: n < 10 ? 1 : 0 });

export const counted = (n, noun) => `${number(n)} ${noun}${n === 1 ? "" : "s"}`;

export function bytes(n) {
  const [size, unit] = [[1e12, "TB"], [1e9, "GB"], [1e6, "MB"], [1e3, "kB"]].find(([size]) => n >= size) ?? [1, "B"];
  return `${number(n / size)} ${unit}`;
}

export function duration(s) {
  const [size, unit] = [[86400, "d"], [3600, "h"], [60, "min"]].find(([size]) => s >= 2 * size) ?? [1, "s"];
  return `${Math.round(s / size)} ${unit}`;
}

// The token lasts as long as the tab, and no other page can read it.
export const session = {
  get token() { return sessionStorage.getItem("token"); },
  set token(t) { t ? sessionStorage.setItem("token", t) : sessionStorage.removeItem("token"); },
};

const silence = () => { throw { silent: true, detail: "This node does not answer. Open the dashboard at another node." }; };

// Throws the refusal, or one of its own if there was no answer.
export async function get(path) {
  const response = await fetch(`/v1/${path}`, {
    headers: { Authorization: `Bearer ${session.token}` },
    signal: AbortSignal.timeout(10000),
  }).catch(silence);
  const body = await response.json().catch(silence);
  if (!response.ok) throw { ...body, status: response.status };
  return body;
}

export const explain = (problem) => problem.detail ?? String(problem);
