import { showActivity } from "./charts.js";
import { byId, bytes, counted, element, explain, get, session } from "./page.js";
import { search } from "./search.js";
import { showShards } from "./shards.js";
import { showSites } from "./sites.js";

const REFRESH_MS = 2000;
let timer, round = 0;

function showHealth(status) {
  const [className, text] = status.healthy ? ["good", "Healthy"] : status.serving ? ["warn", "Serving, needs attention"] : ["bad", "Not serving"];
  Object.assign(byId("verdict"), { className: `badge ${className}`, textContent: text });
  byId("summary").replaceChildren(...status.summary.map((line) => element("p", {}, line)));
  byId("nodes").replaceChildren(...status.nodes.map((n) => element("div", { title: n.why ?? n.address },
    element("b", {}, n.name), " ",
    element("span", { className: { sound: "good", stalled: "bad", diverged: "bad", unreachable: "bad" }[n.state] ?? "warn" }, n.leads && n.state === "sound" ? "leads" : n.state.replace("_", " ")),
    n.disk_full ? element("span", { className: "bad" }, " disk full") : "",
    n.disk_trouble ? element("span", { className: "bad" }, " disk trouble") : "",
    n.overdue_payloads ? element("span", { className: "warn" }, ` lacks ${counted(n.overdue_payloads, "upload")}`) : "",
    element("div", { className: "muted" },
      n.state === "unreachable" ? "no answer" : `${bytes(n.payload_bytes)} uploads, ${bytes(n.state_bytes)} state, ${bytes(n.free_bytes)} free`))));
}

function chooseExchange(exchanges) {
  const select = byId("exchange");
  for (const x of exchanges.slice(select.length)) select.add(new Option(x.name)); // they are only ever added
  const x = exchanges.find((x) => x.name === select.value);
  select.hidden = !x;
  for (const section of document.querySelectorAll(".of-exchange")) section.hidden = !x;
  byId("about").title = x?.classes.join(", ") ?? "";
  byId("about").textContent = x
    ? `generation ${x.generation}, accepting models from ${x.oldest_accepted} on · ${x.classes.length} ${x.classes.length === 1 ? "class" : "classes"} · ${counted(x.shards, "shard")} of ${counted(x.items_per_shard, "item")}`
    : "No exchange yet: run logitx exchange create.";
  return x;
}

function find(query) {
  search(byId("exchange").value, query).then(() => byId("found").scrollIntoView({ block: "nearest" }));
}

async function load(current) {
  const status = await get("status");
  if (!current()) return;
  showLogin(false);
  showHealth(status);
  const x = chooseExchange(status.exchanges);
  // Like the status, this needs no majority, so it is shown before anything that does.
  const activity = await get(`activity?span=${byId("span").value}&exchange=${x?.name ?? ""}`);
  if (current()) showActivity(activity);
  if (!x) return;
  const [coverage, { sites }] = await Promise.all([get(`exchanges/${x.name}/coverage`), get(`exchanges/${x.name}/sites`)]);
  if (!current()) return;
  showShards(x, coverage, find);
  showSites(x, sites, coverage, activity);
}

async function refresh() {
  clearTimeout(timer);
  const mine = ++round, current = () => mine === round;
  if (!session.token) return showLogin(true);
  const problem = document.hidden ? undefined : await load(current).catch((p) => p);
  if (!current()) return;
  if (problem && ([401, 403].includes(problem.status) || document.querySelector("main").hidden)) {
    session.token = null;
    return showLogin(true, problem.status === 403 ? "That token is a site's or a reader's. The dashboard needs the administrator's." : explain(problem));
  }
  if (problem?.silent) {
    Object.assign(byId("verdict"), { className: "badge muted", textContent: "Unknown" });
    for (const id of ["summary", "nodes"]) byId(id).replaceChildren();
  }
  Object.assign(byId("trouble"), { hidden: !problem, textContent: problem ? `What is shown is out of date. ${explain(problem)}` : "" });
  timer = setTimeout(refresh, REFRESH_MS);
}

function showLogin(shown, error = "") {
  byId("login").hidden = !shown;
  document.querySelector("main").hidden = shown;
  byId("login-error").textContent = error;
}

byId("login").onsubmit = async (e) => {
  e.preventDefault();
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
  showLogin(true, "Give the administrator's token, or the file that holds it.");
};
byId("logout").onclick = () => { session.token = null; location.reload(); };
byId("search").onsubmit = (e) => { e.preventDefault(); find(byId("query").value.trim()); };
byId("exchange").onchange = byId("span").onchange = document.onvisibilitychange = refresh;
refresh();
