// Logs in, and asks the API for everything on the page every few seconds.

import { showCluster, showTraffic } from "./cluster.js";
import { showConsensus } from "./consensus.js";
import { byId, capitalised, counted, element, explain, get, session, show, showAnswer, symbol } from "./page.js";
import { showRegions } from "./regions.js";
import { clearSearch } from "./search.js";
import { clearShard, showShards } from "./shards.js";
import { clearFilter, dropOtherRows, onOtherPage, pageQuery, showSites } from "./sites.js";

const REFRESH_MS = 2000;
// A node gives its status within a second or two, whatever has become of the others.
const LATE_STATUS_MS = 3000;
// The keys of a word that is being typed into the filter cost one request.
const TYPING_MS = 150;
const ANSWERS = ["consensus-answer", "attention-answer", "regions-answer"];

const main = document.querySelector("main");
let timer;
// Each refresh has a number, and stops as soon as a later one has begun.
let refreshes = 0;
// The exchange that is chosen, and when the figures of it that are on the page were fetched.
let chosen;
let shownAt;
let lastStatus;
let role;
let chartedSpan = byId("span").value;

// A name can be used again after its exchange has been deleted.
const keyOf = (exchange) => exchange && `${exchange.name} ${exchange.identity}`;

function chooseExchange(exchanges) {
  const select = byId("exchange");
  const wanted = new URLSearchParams(location.search).get("exchange");
  const exchange = exchanges.find((x) => x.name === wanted) ?? exchanges[0];
  show(select, exchanges.map((x) => element("option", {}, x.name)));
  if (exchange && select.value !== exchange.name) select.value = exchange.name;
  select.hidden = !exchange;
  if (exchange && !wanted) history.replaceState(null, "", `?exchange=${encodeURIComponent(exchange.name)}${location.hash}`);
  if (chosen !== keyOf(exchange)) {
    chosen = keyOf(exchange);
    shownAt = undefined;
    byId("class").value = "";
    clearFilter();
    clearSearch();
    clearShard();
  }
  byId("lookup").hidden = !exchange || !role || role === "viewer";
  for (const section of document.querySelectorAll(".of-exchange")) {
    const lacksFigures = section.classList.contains("needs-majority") && !shownAt;
    section.hidden = !exchange || lacksFigures;
  }
  if (exchange && !shownAt && byId("trouble").hidden) showNoAnswers("Loading", "");
  show(byId("about"), exchange && Boolean(wanted) && exchange.name !== wanted && `There is no exchange ${wanted}, so this is ${exchange.name}. `, exchange &&
    `Generation ${exchange.generation} · ${counted(exchange.classes.length, "class", "classes")} · ${counted(exchange.shards, "shard")} of ${counted(exchange.items_per_shard, "item")}`);
  return exchange;
}

function showNoAnswers(headline, detail) {
  for (const id of ANSWERS) showAnswer(id, { tone: "neutral", headline, detail });
}

// Fills in what it learns as it goes, so that the caller knows how far it came if it throws.
async function load(learnt, isCurrent) {
  const late = setTimeout(() => isCurrent() && lastStatus && showTrouble(undefined, { silent: true, detail: "This node is slow to answer." }), LATE_STATUS_MS);
  const status = await get("status").finally(() => clearTimeout(late));
  if (!isCurrent()) return;
  learnt.status = status;
  // A node with no majority names no exchange, and the figures that are on the page should stay.
  if (!status.readable && status.exchanges.length === 0 && lastStatus) status.exchanges = lastStatus.exchanges;
  lastStatus = status;
  showLogin(false);
  showCluster(status);
  const exchange = chooseExchange(status.exchanges);
  // A node that cannot serve may not know of the exchanges that there are.
  byId("no-exchange").hidden = Boolean(exchange) || !status.serving;

  // A node with no majority gives no points, and the charts then stay as they are.
  const span = byId("span").value;
  const activity = await get(`activity?span=${span}`);
  if (!isCurrent()) return;
  learnt.traffic = activity.points.length > 0;
  if (learnt.traffic) {
    chartedSpan = span;
    showTraffic(activity);
  }
  if (!exchange) return;

  const overview = await get(`exchanges/${exchange.name}/overview?${pageQuery()}`);
  if (!isCurrent()) return;
  shownAt = new Date();
  for (const section of document.querySelectorAll(".needs-majority")) section.hidden = false;
  showConsensus(exchange, overview);
  showSites(overview);
  showRegions(overview);
  role = overview.role;
  byId("lookup").hidden = role === "viewer";
  showShards(exchange, overview.coverage, role);
}

// Says at the top why the page is out of date, or why nothing new is coming in. Old answers must not pass for current ones.
function showTrouble(status, problem) {
  const notServing = status && !status.serving;
  main.classList.toggle("out-of-date", Boolean(problem));
  main.classList.toggle("node-silent", !status);
  byId("trouble").hidden = !problem && !notServing;
  if (!status) showCluster(undefined);
  if (problem) dropOtherRows();
  if (problem) showNoAnswers("Unknown", problem.silent ? "The node that serves this page does not answer." : "This cannot be answered until the cluster is back.");
  if (byId("trouble").hidden) return;

  const headline = notServing ? "The cluster is not serving." : "This page is out of date.";
  const cause = notServing ? "Sites keep their uploads, and will send them when it is back." : capitalised(explain(problem));
  const age = problem && shownAt && ` The greyed figures are from ${shownAt.toLocaleTimeString("en-GB")}.`;
  show(byId("trouble"), symbol("bad"), element("p", {}, element("b", {}, headline), " ", cause.replace(/\.?$/, "."), age, problem?.silent && otherNodes()));
}

function otherNodes() {
  const others = lastStatus?.nodes.filter((node) => node.name !== lastStatus.node && /^https?:/.test(node.address)) ?? [];
  const links = others.map((node, i) => [i > 0 && ", ", element("a", { href: `${node.address}/dashboard/${location.search}` }, node.name)]);
  return links.length > 0 && [` The cluster may be serving without ${lastStatus.node}. Open the dashboard at another node: `, links, "."];
}

async function refresh() {
  clearTimeout(timer);
  const mine = ++refreshes;
  const isCurrent = () => mine === refreshes;
  if (!session.token) return showLogin(true);
  // A tab that nobody sees asks nothing. It is refreshed when it is seen again.
  if (document.hidden) return;

  const learnt = {};
  const problem = await load(learnt, isCurrent).catch((thrown) => thrown);
  if (!isCurrent()) return;
  if (problem instanceof Error) reportError(problem);
  if (problem && ([401, 403].includes(problem.status) || main.hidden)) {
    session.token = null;
    return showLogin(true, problem.status === 403 ? "That token is a site's, a reader's or a backup job's. The dashboard needs a viewer's, an auditor's or an administrator's." : explain(problem));
  }
  showTrouble(learnt.status, problem);
  main.classList.toggle("old-traffic", !learnt.traffic);
  byId("span").value = chartedSpan;
  timer = setTimeout(refresh, REFRESH_MS);
}

function showLogin(visible, error = "") {
  // Whoever logs in next may have a lesser role, and must see nothing that was fetched with the last token.
  if (visible) chosen = role = undefined;
  byId("login").hidden = !visible;
  main.hidden = visible;
  byId("login-error").textContent = error;
}

const tokenIn = (file) => file?.text().then((text) => JSON.parse(text).token).catch(() => undefined);

byId("login").onsubmit = async (event) => {
  event.preventDefault();
  const [file] = byId("file").files;
  const typed = byId("token").value.trim();
  byId("login").reset();
  const token = typed || await tokenIn(file);
  if (typeof token === "string" && /^[!-~]+$/.test(token)) {
    session.token = token;
    return refresh();
  }
  showLogin(true, file && !typed ? `${file.name} is not a credentials file, since it has no token. Choose one such as admin.json.` : "Give the token, or the file that holds it.");
};
byId("logout").onclick = () => {
  session.token = null;
  location.reload();
};
byId("exchange").onchange = () => {
  history.replaceState(null, "", `?exchange=${encodeURIComponent(byId("exchange").value)}`);
  chooseExchange(lastStatus.exchanges);
  refresh();
};
onOtherPage(() => {
  refreshes++;
  clearTimeout(timer);
  timer = setTimeout(refresh, TYPING_MS);
});
window.onpopstate = refresh;
byId("span").onchange = refresh;
document.onvisibilitychange = refresh;
refresh();
