// The cluster's health, its rates, and the counts by rule.

const MARK_MEANING = "the monitor may have missed something";

/** Turns readings of the nodes' counters into rates. */
class Meter {
  /** @type {Map<string, Stats | undefined>} */
  last = new Map();
  lastAt = 0;
  /** @type {Map<string, Rates>} */
  rates = new Map();

  /** @param {ClusterStats} reading */
  read(reading) {
    const seconds = (reading.read_at_ms - this.lastAt) / 1000;
    this.lastAt = reading.read_at_ms;
    if (seconds === 0) return this.rates;
    /** A counter that falls belongs to a node that has restarted. */
    const rate = (now = 0, before = 0) => Math.max(0, now - before) / seconds;
    /** @type {Map<string, Rates>} */
    const rates = new Map();
    for (const { id, stats } of reading.nodes) {
      const before = this.last.get(id);
      if (!stats || !before || seconds < 0) continue;
      const hopsBefore = new Map(Object.entries(before.hops_from));
      /** @type {[string, number][]} */
      const hopsFrom = Object.entries(stats.hops_from).map(([from, hops]) => [from, rate(hops, hopsBefore.get(from))]);
      rates.set(id, {
        events: rate(stats.events_acked, before.events_acked),
        hops: rate(stats.hops, before.hops),
        verdicts: rate(stats.verdicts_published, before.verdicts_published),
        hopsFrom: hopsFrom.filter(([, hops]) => hops > 0),
      });
    }
    this.last = new Map(reading.nodes.map(({ id, stats }) => [id, stats]));
    return (this.rates = rates);
  }
}

/**
 * @param {string} word
 * @param {string} tone an outcome, for its colour
 * @param {string} [problem]
 */
function showHealth(word, tone, problem) {
  Object.assign(say(part("health"), word), { className: `badge ${tone}`, hidden: false });
  say(part("problem"), problem ?? "").hidden = !problem;
}

/**
 * Corrects a node's picture by who has just answered. Without a leader, that picture stays as it was before the trouble.
 * @param {Cluster} cluster
 * @param {ClusterStats} stats
 * @param {RulesStatus} rules
 * @returns {Cluster}
 */
function asObserved(cluster, stats, rules) {
  const answered = new Set(stats.nodes.flatMap((node) => (node.stats ? [node.id] : [])));
  const nodes = cluster.nodes.map((n) => {
    if (answered.has(n.id)) return n.state === "down" ? { ...n, state: "up" } : n;
    return n.state === "up" ? { ...n, state: "silent" } : n;
  });
  const silent = nodes.flatMap((node) => (node.state === "silent" ? [node.id] : []));
  const problems = [
    silent.length > 0 && `No answer from ${shorten(silent.join(", "), 200)}.`,
    rules.shards_missing > cluster.shards_unavailable && `${plural(rules.shards_missing, "shard")} did not answer.`,
    cluster.problem,
  ];
  const unavailable = Math.max(cluster.shards_unavailable, rules.shards_missing);
  return { ...cluster, nodes, shards_unavailable: unavailable, problem: problems.filter(Boolean).join(" ") };
}

/**
 * @param {Cluster} cluster
 * @param {Map<string, Rates>} rates
 */
function showCluster(cluster, rates) {
  fill(
    part("whoami"),
    [`node ${cluster.self}`, cluster.leader && `leader ${cluster.leader}`, cluster.version].filter(Boolean).join(" · "),
  );
  if (!cluster.problem) showHealth("healthy", "satisfied");
  else if (!cluster.leader) showHealth("no leader", "violated", cluster.problem);
  else if (cluster.shards_unavailable > 0) showHealth("partly unavailable", "violated", cluster.problem);
  else showHealth("degraded", "inconclusive", cluster.problem);
  part("unconfirmed").hidden = !cluster.rules_unconfirmed;
  part("marking").hidden = !cluster.shards_marking;

  /** @type {(name: string, value: string, tone?: string) => HTMLElement} */
  const tile = (name, value, tone = "") =>
    html("div", { class: "card" }, html("dt", { class: "quiet" }, name), html("dd", { class: tone }, value));
  /** @type {(name: string, good: number, all: number) => HTMLElement} */
  const share = (name, good, all) => tile(name, `${count(good)} / ${count(all)}`, good < all ? "inconclusive" : "");
  /** @type {(name: string, field: "events" | "hops" | "verdicts") => HTMLElement} */
  const rate = (name, field) => tile(name, rates.size ? count(sum(rates.values(), (r) => r[field])) : "–");
  /** @type {(name: string, lacking: number) => HTMLElement} */
  const ofShards = (name, lacking) =>
    cluster.leader ? share(name, cluster.shards - lacking, cluster.shards) : tile(name, "unknown", "violated");
  const members = cluster.nodes.filter((node) => node.state !== "left");
  fill(
    part("tiles"),
    share("Nodes up", members.filter((node) => node.state === "up").length, members.length),
    ofShards("Shards serving", cluster.shards_unavailable),
    ofShards("Shards fully copied", cluster.under_replicated - cluster.voters_behind),
    rate("Events a second", "events"),
    rate("Hops a second", "hops"),
    rate("Verdicts a second", "verdicts"),
  );
}

/**
 * Lists the newest rules, each entity's "*", and the earlier rules that have given verdicts.
 * @param {RulesStatus} status
 * @returns {(RuleCounts & Partial<RuleStatus>)[]}
 */
function allRules({ rules, others }) {
  const marks = [...new Set(rules.map((r) => r.entity))]
    .filter((entity) => !others.some((r) => r.entity === entity && r.rule === "*"))
    .map((entity) => ({ entity, rule: "*", satisfied: 0, violated: 0, inconclusive: 0 }));
  return [...rules, ...marks, ...others];
}

/** @param {RulesStatus} status */
function showRules(status) {
  const { version, rules, shards_missing: missing } = status;
  const partial = missing ? `, partial: without ${plural(missing, "shard")}` : "";
  say(
    part("rules-note"),
    version ? `version ${version}${partial} · all verdicts ever given` : "none yet: rove rules put FILE",
  );
  refill(part("rule-rows"), ...allRules(status).map(ruleRow));

  const entities = [...new Set(rules.map((r) => r.entity))];
  const list = part("entities");
  if (list.textContent === entities.map(visible).join("")) return;
  fill(list, ...entities.map((name) => html("option", { value: name }, name)));
  byID("lookup-entity", HTMLInputElement).value ||= entities[0] ?? "";
}

/** @param {RuleCounts & Partial<RuleStatus>} r */
function ruleRow(r) {
  /** @param {keyof Counts} outcome */
  const cell = (outcome) => html("td", { class: `number ${r[outcome] ? outcome : "quiet"}` }, count(r[outcome]));
  const name = html(
    "td",
    {},
    html("span", { class: "quiet" }, `${r.entity} `),
    `${r.rule} `,
    r.rule === "*" && html("small", { class: "quiet" }, MARK_MEANING),
    r.rule !== "*" && !r.kind && html("small", { class: "quiet" }, "an earlier rule"),
    !!r.set && r.set !== "default" && html("small", { class: "quiet" }, `set ${r.set}`),
    r.shadow && html("small", { class: "quiet" }, "shadow"),
    r.withdrawn && html("small", { class: "quiet" }, "withdrawn"),
    !!r.keys_not_covered &&
      !r.withdrawn &&
      html("small", { class: "inconclusive" }, `does not cover ${plural(r.keys_not_covered, "live key")}`),
    r.triggers?.every((type) => r.unseen_types?.includes(type)) &&
      html("span", { class: "badge inconclusive" }, "trigger never seen"),
    !!r.unseen_types?.length &&
      html("small", { class: "inconclusive" }, `no event yet of type ${r.unseen_types.join(", ")}`),
  );
  const judged = r.inconclusive && !r.satisfied && !r.violated ? "only inconclusive" : timeOrDate(r.last_judged);
  const last = html("td", { class: "quiet", title: r.last_judged ?? "" }, judged);
  return html("tr", {}, name, cell("satisfied"), cell("violated"), cell("inconclusive"), last);
}
