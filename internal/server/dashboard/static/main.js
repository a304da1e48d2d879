// Logs in, and asks the API for everything on the page every few seconds. It has at most three requests open at a time.

import { showCluster, showTraffic } from "./cluster.js";
import { showConsensus } from "./consensus.js";
import { byId, capitalised, counted, element, explain, get, session, show, showAnswer, symbol } from "./page.js";
import { showShards } from "./shards.js";
import { showSites } from "./sites.js";

const REFRESH_MS = 2000;
const ANSWERS = ["consensus-answer", "attention-answer", "regions-answer"];

const main = document.querySelector("main");
let timer;
// Each refresh has a number, and stops as soon as a later one has begun.
let refreshes = 0;
// The exchange whose figures are on the page, and when they were fetched.
let shown;

function chooseExchange(exchanges) {
  const select = byId("exchange");
  const wanted = select.value || new URLSearchParams(location.search).get("exchange");
  const exchange = exchanges.find((x) => x.name === wanted) ?? exchanges[0];
  show(select, exchanges.map((x) => element("option", {}, x.name)));
  if (exchange && select.value !== exchange.name) select.value = exchange.name;
  select.hidden = !exchange;
  for (const section of document.querySelectorAll(".of-exchange")) {
    const lacksFigures = section.classList.contains("needs-majority") && shown?.exchange !== exchange?.name;
    section.hidden = !exchange || lacksFigures;
  }
  if (exchange && shown?.exchange !== exchange.name && byId("trouble").hidden) showNoAnswers("Loading", "");
  show(byId("about"), exchange &&
    `Generation ${exchange.generation} · ${counted(exchange.classes.length, "class", "classes")} · ${counted(exchange.shards, "shard")} of ${counted(exchange.items_per_shard, "item")}`);
  return exchange;
}

function showNoAnswers(headline, detail) {
  for (const id of ANSWERS) showAnswer(id, { tone: "neutral", headline, detail });
}

// Fills in what it learns as it goes, so that the caller knows how far it came if it throws.
async function load(learnt, isCurrent) {
  const status = await get("status");
  if (!isCurrent()) return;
  learnt.status = status;
  showLogin(false);
  showCluster(status);
  const exchange = chooseExchange(status.exchanges);
  // A node that cannot serve may not know of the exchanges that there are.
  byId("no-exchange").hidden = Boolean(exchange) || !status.serving;

  // Like the status, this needs no majority, so it is shown before anything that does.
  const activity = await get(`activity?span=${byId("span").value}&exchange=${exchange?.name ?? ""}`);
  if (!isCurrent()) return;
  showTraffic(activity);
  if (!exchange) return;

  const [quality, coverage, { sites }] = await Promise.all(["quality", "coverage", "sites"].map((part) => get(`exchanges/${exchange.name}/${part}`)));
  if (!isCurrent()) return;
  shown = { exchange: exchange.name, at: new Date() };
  for (const section of document.querySelectorAll(".needs-majority")) section.hidden = false;
  showConsensus(exchange, quality, sites);
  showSites(exchange, sites, quality, coverage, activity);
  showShards(exchange, coverage);
}

// Says at the top why the page is out of date, or why nothing new is coming in. Old answers must not pass for current ones.
function showTrouble(status, problem) {
  const notServing = status && !status.serving;
  main.classList.toggle("out-of-date", Boolean(problem));
  main.classList.toggle("node-silent", !status);
  byId("trouble").hidden = !problem && !notServing;
  if (!status) showCluster(undefined);
  if (problem) showNoAnswers("Unknown", "This cannot be answered until the cluster is back.");
  if (byId("trouble").hidden) return;

  const headline = notServing ? "The cluster is not serving." : "This page is out of date.";
  const cause = notServing ? "Sites keep their uploads, and will send them when it is back." : capitalised(explain(problem));
  const age = problem && shown && ` The greyed figures are from ${shown.at.toLocaleTimeString("en-GB")}.`;
  show(byId("trouble"), symbol("bad"), element("p", {}, element("b", {}, headline), " ", cause.replace(/\.?$/, "."), age));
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
  timer = setTimeout(refresh, REFRESH_MS);
}

function showLogin(visible, error = "") {
  byId("login").hidden = !visible;
  main.hidden = visible;
  byId("login-error").textContent = error;
}

byId("login").onsubmit = async (event) => {
  event.preventDefault();
  try {
    const [file] = byId("file").files;
    session.token = file ? JSON.parse(await file.text()).token : byId("token").value.trim();
  } catch {
    return showLogin(true, "That is not a credentials file.");
  } finally {
    byId("login").reset();
  }
  if (/^[!-~]+$/.test(session.token ?? "")) return refresh();
  session.token = null;
  showLogin(true, "Give the token, or the file that holds it.");
};
byId("logout").onclick = () => {
  session.token = null;
  location.reload();
};
byId("exchange").onchange = () => {
  history.replaceState(null, "", `?exchange=${encodeURIComponent(byId("exchange").value)}`);
  byId("class").value = "";
  refresh();
};
byId("span").onchange = refresh;
document.onvisibilitychange = refresh;
refresh();
