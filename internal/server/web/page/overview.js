// The cluster's health, its rates, and the counts by rule.

/** Turns readings of the nodes' counters into rates. */
class Meter {
  /** @type {Map<string, Stats | undefined>} */
  last = new Map();
  lastAt = 0;

  /** @param {ClusterStats} reading */
  read(reading) {
    const seconds = (performance.now() - this.lastAt) / 1000;
    /** A counter that falls belongs to a node that has restarted. */
    const rate = (now = 0, before = 0) => Math.max(0, now - before) / seconds;
    /** @param {Stats} stats */
    const verdicts = (stats) => sum(stats.verdicts, (c) => c.satisfied + c.violated + c.inconclusive);
    /** @type {Map<string, Rates>} */
    const rates = new Map();
    for (const { id, stats } of reading.nodes) {
      const before = this.last.get(id);
      if (!stats || !before) continue;
      const hopsBefore = new Map(Object.entries(before.hops_from));
      /** @type {[string, number][]} */
      const hopsFrom = Object.entries(stats.hops_from).map(([from, hops]) => [from, rate(hops, hopsBefore.get(from))]);
      rates.set(id, {
        events: rate(stats.events_acked, before.events_acked),
        hops: rate(stats.hops, before.hops),
        verdicts: rate(verdicts(stats), verdicts(before)),
        hopsFrom: hopsFrom.filter(([, hops]) => hops > 0),
      });
    }
    this.last = new Map(reading.nodes.map(({ id, stats }) => [id, stats]));
    this.lastAt = performance.now();
    return rates;
  }
}

/**
 * @param {string} word
 * @param {string} tone an outcome, for its colour
 * @param {string} [problem]
 */
function showHealth(word, tone, problem) {
  Object.assign(fill(part("health"), word), { className: `badge ${tone}`, hidden: false });
  fill(part("problem"), problem).hidden = !problem;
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
  else if (cluster.shards_unavailable > 0) showHealth("partly unavailable", "violated", cluster.problem);
  else showHealth("degraded", "inconclusive", cluster.problem);

  /** @type {(name: string, value: string, tone?: string) => HTMLElement} */
  const tile = (name, value, tone = "") =>
    html("div", { class: "card" }, html("dt", { class: "quiet" }, name), html("dd", { class: tone }, value));
  /** @type {(name: string, good: number, all: number) => HTMLElement} */
  const share = (name, good, all) => tile(name, `${count(good)} / ${count(all)}`, good < all ? "inconclusive" : "");
  /** @type {(name: string, field: "events" | "hops" | "verdicts") => HTMLElement} */
  const rate = (name, field) => tile(name, rates.size ? count(sum(rates.values(), (r) => r[field])) : "–");
  const members = cluster.nodes.filter((node) => node.state !== "left");
  fill(
    part("tiles"),
    share("Nodes up", members.filter((node) => node.state === "up").length, members.length),
    share("Shards serving", cluster.shards - cluster.shards_unavailable, cluster.shards),
    share("Shards fully copied", cluster.shards - cluster.under_replicated + cluster.voters_behind, cluster.shards),
    rate("Events a second", "events"),
    rate("Hops a second", "hops"),
    rate("Verdicts a second", "verdicts"),
  );
}

/** @param {RulesStatus} status */
function showRules({ version, rules, unreachable }) {
  const without = unreachable.length ? `, without ${plural(unreachable.length, "node")}` : "";
  fill(
    part("rules-note"),
    version ? `version ${version}, since each node's start${without}` : "none yet: rove rules put FILE",
  );
  fill(part("rule-rows"), ...rules.map(ruleRow));

  const entities = [...new Set(rules.map((r) => r.entity))];
  const list = part("entities");
  if (list.textContent === entities.map(visible).join("")) return;
  fill(list, ...entities.map((name) => html("option", { value: name }, name)));
  byID("lookup-entity", HTMLInputElement).value ||= entities[0] ?? "";
}

/** @param {RuleStatus} r */
function ruleRow(r) {
  /** @param {keyof Counts} outcome */
  const cell = (outcome) => html("td", { class: `number ${r[outcome] ? outcome : "quiet"}` }, count(r[outcome]));
  const name = html(
    "td",
    {},
    html("span", { class: "quiet" }, `${r.entity} `),
    `${r.rule} `,
    !r.seen && html("span", { class: "badge inconclusive" }, "trigger never seen"),
    r.unseen_types.length > 0 &&
      html("small", { class: "inconclusive" }, `no event yet of type ${r.unseen_types.join(", ")}`),
  );
  return html("tr", {}, name, cell("satisfied"), cell("violated"), cell("inconclusive"));
}
