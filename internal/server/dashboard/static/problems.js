// The words for each state that the coordinator can find a site in.

import { bytes, capitalised, counted, duration, some } from "./page.js";

const REFUSALS = {
  stale: "its model is from a generation that is too old",
  future_generation: "its model claims a generation that has not begun",
  wrong_shape: "its predictions have the wrong number of items or classes",
  unknown_shard: "it sends shards that the exchange does not have",
  wrong_exchange: "its model was made for other items, other classes or another exchange",
  conflict: "it sends different predictions under the same revision",
  leap: "its revision is too far above its earlier ones",
  needs_upgrade: "it runs logitx 0.1 or 0.2, and must be updated",
  fixed_model: "its model is fixed, and the operator has forbidden those",
  too_large: "its requests are too large",
  malformed: "its requests cannot be read",
  unknown_format: "its software uses a format that the coordinator does not know",
};

const AGENT_PROBLEMS = {
  disk: "its disk is full or failing",
  items: "it cannot fetch or read the reference items",
  model: "its model or backbone cannot be used",
  cases: "it cannot learn from its cases",
  training: "its training command fails",
  uploads: "it cannot upload",
  stale_model: "its model has gone stale",
  approval: "its model needs a new approval",
  other: "something is wrong",
};

const warnings = (wanted) => (site) => site.warnings.filter((_, i) => wanted(site.warning_kinds[i]));
const mutes = (site, by) => site.mutes.filter((mute) => mute.by === by);
const classesOf = (list) => some(list.map((mute) => mute.class), 14);

// `describe` gives the sentences about one site. `shared` is said of many together, and `alwaysShared` problems are never
// worth an entry for each site. States that are no problem have only a tone.
const STATES = {
  suspect_predictions: { tone: "bad", shared: "Choose a site to read its warnings.", describe: warnings((kind) => kind !== "no_skill" && kind !== "cannot_be_judged") },
  muted_by_the_audit: { tone: "warn", shared: "Their uploads do badly on the audit's items in some classes, and do not count there. Choose a site to see which.",
    describe: (s) => [...Map.groupBy(mutes(s, "audit"), (mute) => mute.until_generation)].map(([until, list]) =>
      `Its uploads do badly on the audit's items in ${classesOf(list)}, so they do not count there until generation ${until}.`) },
  cannot_be_judged: { tone: "warn", shared: "Their uploads are unlike the models that were scored. They need to send validation predictions with each model.",
    describe: warnings((kind) => kind === "cannot_be_judged") },
  no_skill: { tone: "warn", shared: "Their models are no better than a guess. They should check the order of their rows and classes, and their training.",
    describe: warnings((kind) => kind === "no_skill") },
  hospital_is_silent: { tone: "warn", shared: "Each hospital is a voice in the vote. Ask them to check their links.",
    describe: (s) => [`Nothing has been heard from it ${lately(s)}. Each hospital is a voice in the vote, so ask it to check its link and its software.`] },
  agent_needs_help: { tone: "warn", shared: "Their agents report a problem. Choose a site to see which.",
    describe: (s) => [`Its agent, of release ${s.release}, reports that ${AGENT_PROBLEMS[s.problem]}. Ask the site to run \`logitx-site status\`.`] },
  being_refused: { tone: "warn", shared: "Their requests are refused. Choose a site to see why.",
    describe: (s) => [`It is being refused because ${REFUSALS[s.refused_for]}.`] },
  model_too_old: { tone: "warn", shared: "They are in touch, but their models are too old to count. They need to train on the current consensus.",
    describe: (s, generation) =>
      [`It is in touch, but its model is ${counted(generation - s.model_generation, "generation")} old and no longer counts. It needs to train on the current consensus.`] },
  not_uploading: { tone: "warn", shared: "They are in touch, but have sent no predictions for a long time. Ask them to check that their models still train.",
    describe: (s) => [`It is in touch, but has ${s.idle_s === undefined ? "yet to upload a shard" : `sent no predictions for ${duration(s.idle_s)}`}. Ask it to check that its model still trains.`] },
  not_scored: { tone: "warn", shared: "Their uploads count for little or nothing until they send predictions for the current validation set.",
    describe: () => ["Its uploads count for little or nothing until it sends predictions for the current validation set."] },
  score_will_lapse: { tone: "warn", shared: "Their uploads have kept their earlier weights. New ones will lose them unless they send predictions for the current validation set.",
    describe: () => ["Its uploads have kept their earlier weights. New ones will lose them unless it sends predictions for the current validation set."] },
  near_its_quota: { tone: "warn", shared: "Their uploads are refused at the quota. The operator can raise it with `logitx site quota`.",
    describe: (s) => [`It uses ${bytes(s.used_bytes)} of its ${bytes(s.quota_bytes)}, beyond which uploads are refused. The operator can raise that with \`logitx site quota\`.`] },
  gone: { tone: "warn", alwaysShared: true, shared: "Silent for so long that their predictions no longer count, though their regions are not dark.",
    describe: (s) => [`Nothing has been heard from it ${lately(s)}, and its predictions no longer count.`] },
  muted: { tone: "neutral", shared: "The operator has muted them in some classes. Choose a site to see which.",
    describe: (s) => [`The operator has muted it in ${classesOf(mutes(s, "operator"))}, so its uploads do not count there. \`logitx site mute --undo\` ends that.`] },
  not_started: { tone: "neutral", alwaysShared: true, shared: "Enrolled, but yet to send any predictions.",
    describe: () => ["It is enrolled, but has yet to send any predictions."] },
  waiting: { tone: "neutral" },
  withdrawn: { tone: "neutral" },
  revoked: { tone: "neutral" },
  region_is_dark: { tone: "warn" },
  away: { tone: "neutral" },
  fixed_model: { tone: "good" },
  working: { tone: "good" },
};

export const labelOf = (name) => capitalised(name.replaceAll("_", " "));

export const kindOf = (name) => ({ label: labelOf(name), ...STATES[name] });

// The nodes forget who has called if they all stop at once.
const lately = (site) => (site.ago_s === undefined ? "lately" : `for ${duration(site.ago_s)}`);
