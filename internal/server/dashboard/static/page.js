// What every part of the page uses: the API, making elements, and words for numbers.
// Text only ever becomes text nodes, since sites, regions and classes are named by other people.

export const byId = (id) => document.getElementById(id);

// An attribute or a child that is undefined or false is left out, and arrays of children are flattened.
function fill(node, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (value !== undefined && value !== false) node.setAttribute(name, value);
  }
  node.append(...children.flat(Infinity).filter((child) => child !== undefined && child !== false));
  return node;
}

export const element = (tag, attributes = {}, ...children) => fill(document.createElement(tag), attributes, children);

export const svg = (tag, attributes = {}, ...children) =>
  fill(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

// Gives a parent these children, changing only what differs. The page is redrawn every two seconds, and new elements
// would take away the reader's focus, selection and place in a table. Elements may be reused for other content,
// so they have no listeners of their own: see onClick.
export function show(parent, ...children) {
  const focused = parent.contains(document.activeElement) && document.activeElement.matches("button") && document.activeElement;
  const purpose = (button) => JSON.stringify(button.dataset);
  const wanted = focused && purpose(focused);
  patchChildren(parent, element("div", {}, children));
  // The focus follows a button that has moved, so that Enter does what its owner saw.
  if (focused && (!focused.isConnected || purpose(focused) !== wanted)) {
    focused.blur();
    ([...parent.querySelectorAll("button")].find((button) => purpose(button) === wanted) ?? parent).focus({ preventScroll: true });
  }
}

function patchChildren(old, fresh) {
  const wanted = [...fresh.childNodes];
  wanted.forEach((child, i) => {
    const existing = old.childNodes[i];
    if (!existing) old.append(child);
    else if (existing.nodeName !== child.nodeName) existing.replaceWith(child);
    else if (!existing.isEqualNode(child)) patch(existing, child);
  });
  while (old.childNodes.length > wanted.length) old.lastChild.remove();
}

function patch(old, fresh) {
  if (old.nodeType === Node.TEXT_NODE) {
    old.data = fresh.data;
    return;
  }
  for (const name of old.getAttributeNames()) {
    if (!fresh.hasAttribute(name)) old.removeAttribute(name);
  }
  for (const { name, value } of fresh.attributes) old.setAttribute(name, value);
  patchChildren(old, fresh);
}

// A button that looks like a link. Whoever called onClick with the same action gets its value.
export const link = (action, value, text, className = "") =>
  element("button", { type: "button", class: `plain ${className}`, [`data-${action}`]: value }, text);

export function onClick(action, handle) {
  document.addEventListener("click", (event) => {
    const button = event.target.closest(`[data-${action}]`);
    if (button) handle(button.getAttribute(`data-${action}`), button);
  });
}

// Each tone has a shape of its own, and the sign that is drawn on it.
const CIRCLE = "M8 0a8 8 0 1 0 0 16A8 8 0 0 0 8 0";
const SYMBOLS = {
  good: [CIRCLE, "m4.6 8.3 2.4 2.4 4.4-5"],
  warn: ["M6.7 1.2a1.5 1.5 0 0 1 2.6 0l6.5 12a1.5 1.5 0 0 1-1.3 2.2h-13a1.5 1.5 0 0 1-1.3-2.2z", "M8 5.5v4M8 12.4v.1"],
  bad: ["M4.7 0h6.6L16 4.7v6.6L11.3 16H4.7L0 11.3V4.7z", "m5.3 5.3 5.4 5.4m0-5.4-5.4 5.4"],
  neutral: [CIRCLE, "M5 8h6"],
};

// How much each tone matters, for sorting.
export const URGENCY = { good: 0, neutral: 1, warn: 2, bad: 3 };

export function symbol(tone) {
  const [shape, sign] = SYMBOLS[tone];
  return svg("svg", { class: `symbol ${tone}`, viewBox: "0 0 16 16", "aria-hidden": "true" },
    svg("path", { class: "shape", d: shape }), svg("path", { class: "sign", d: sign }));
}

export const state = (tone, words) => element("span", { class: `state ${tone}` }, symbol(tone), words);

// Answers one of the questions at the top of the page.
export function showAnswer(id, { tone, headline, detail }) {
  show(byId(id), element("div", { class: `answer ${tone}` }, symbol(tone), headline), element("p", {}, detail));
}

// The server's sentences put commands between backticks.
export const prose = (text) => text.split("`").map((part, i) => (i % 2 ? element("code", {}, part) : part));

export const capitalised = (text) => text.charAt(0).toUpperCase() + text.slice(1);

const WHOLE = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const TENTHS = new Intl.NumberFormat("en", { maximumFractionDigits: 1 });

export const number = (n) => (n < 10 ? TENTHS : WHOLE).format(n);

export const counted = (n, noun, plural = `${noun}s`) => `${number(n)} ${n === 1 ? noun : plural}`;

export const auroc = (value) => value?.toFixed(3) ?? "–";

const FULL_QUALITY_WEIGHT = 128;

export const qualityWeight = (weight) => `${number((100 * weight) / FULL_QUALITY_WEIGHT)}%`;

// As in "a, b, c and 4 more".
export function some(names, most = 3, total = names.length) {
  const shown = total > most ? [...names.slice(0, most), `${number(total - most)} more`] : names;
  return new Intl.ListFormat("en-GB").format(shown);
}

export function bytes(n) {
  const [size, unit] = [[1e12, "TB"], [1e9, "GB"], [1e6, "MB"], [1e3, "kB"]].find(([size]) => n >= size) ?? [1, "B"];
  return `${number(n / size)} ${unit}`;
}

export function duration(seconds) {
  const [size, unit] = [[86400, "days"], [3600, "hours"], [60, "min"]].find(([size]) => seconds >= 2 * size) ?? [1, "s"];
  return `${Math.round(seconds / size)} ${unit}`;
}

const JUST_NOW_S = 10;

export function ago(seconds) {
  if (seconds === undefined) return "never";
  return seconds < JUST_NOW_S ? "just now" : `${duration(seconds)} ago`;
}

// The token lasts as long as the tab, and no other page can read it.
export const session = {
  get token() {
    return sessionStorage.getItem("token");
  },
  set token(token) {
    if (token) sessionStorage.setItem("token", token);
    else sessionStorage.removeItem("token");
  },
};

const ANSWER_TIMEOUT_MS = 10000;

function silence() {
  throw { silent: true, detail: "This node does not answer." };
}

// Throws the refusal, or one of its own if there was no answer.
export async function get(path) {
  const response = await fetch(`/v1/${path}`, {
    headers: { Authorization: `Bearer ${session.token}` },
    signal: AbortSignal.timeout(ANSWER_TIMEOUT_MS),
  }).catch(silence);
  const body = await response.json().catch(silence);
  if (!response.ok) throw { ...body, status: response.status };
  return body;
}

export const explain = (problem) => problem.detail ?? String(problem);
