// Keeps the page up to date while it is in view.

const feed = new Feed();
const trend = new Trend();
const filters = new Filters(() => {
  feed.refilter();
  trend.refilter();
});
const nodeMap = new NodeMap();
const keyPanel = new KeyPanel();
const meter = new Meter();

/** When the node last gave its picture of the cluster, and the time that it has for the next. */
let heard = { at: performance.now(), withinMs: SILENCE_MS };

/** Shows what a resolution has changed, also in a list that is held. */
function reloadVerdicts() {
  feed.asked = "";
  void Promise.all([feed.load(), trend.load(), part("explanation").hidden || keyPanel.load(true)]);
}

/** @param {boolean} open */
function showApp(open) {
  const opens = open && part("app").hidden;
  part("app").hidden = part("lookup").hidden = part("health").hidden = !open;
  if (opens) void Promise.all([keyPanel.open(), feed.load(), trend.load()]);
}

/** Reads the cluster once, and returns the seconds until the next reading. */
async function refresh() {
  /** @type {Cluster} */
  const cluster = await getJSON("v1/cluster");
  // A node keeps a reading for a second, and a reading grows with the square of the number of nodes.
  const seconds = Math.max(1.1, cluster.nodes.length / 100);
  heard = { at: performance.now(), withinMs: SILENCE_MS + (seconds - 1) * 1000 };
  trend.retentions = cluster.retain_ms_of ?? {};
  showApp(true);
  if (!part("tiles").hasChildNodes()) showCluster(cluster, new Map());
  /** @type {[ClusterStats, RulesStatus]} */
  const [stats, rules] = await Promise.all([getJSON("v1/cluster/stats"), getJSON("v1/rules/status")]);
  heard.at = performance.now();
  const [rates, observed] = [meter.read(stats), asObserved(cluster, stats, rules)];
  showCluster(observed, rates);
  showRules(rules);
  nodeMap.update(observed, rates, seconds);
  filters.noteRules(rules);
  return seconds;
}

/** @param {string} why */
function showSilence(why) {
  showHealth("no answer", "violated", `This node gives no picture of the cluster, so what follows may be old: ${why}.`);
  for (const value of part("tiles").querySelectorAll("dd")) say(value, "?").className = "quiet";
  nodeMap.doubt();
}

async function main() {
  showTitle();
  addEventListener("hashchange", showTitle);
  addEventListener("visibilitychange", () => (heard.at = performance.now()));
  setInterval(() => {
    if (!document.hidden && !part("app").hidden && performance.now() - heard.at > heard.withinMs)
      showSilence("it is not answering");
  }, 500);
  for (;;) {
    let seconds = 1;
    try {
      if (!document.hidden) seconds = await refresh();
    } catch (error) {
      const locked = refusedWith(error, 401, 403);
      showApp(!locked);
      if (locked) {
        await askForToken(refusedWith(error, 403));
        continue;
      }
      heard.at = performance.now();
      showSilence(messageOf(error));
    }
    await sleep(seconds * 1000);
  }
}

void main();
