// Keeps the page up to date while it is in view.

const feed = new Feed();
const nodeMap = new NodeMap();
const keyPanel = new KeyPanel();
const meter = new Meter();

/** @param {boolean} open */
function showApp(open) {
  const opens = open && part("app").hidden;
  part("app").hidden = part("lookup").hidden = part("health").hidden = !open;
  if (opens) void keyPanel.load();
}

/** Reads the cluster once, and returns the seconds until the next reading. */
async function refresh() {
  /** @type {Cluster} */
  const cluster = await getJSON("v1/cluster");
  showApp(true);
  if (!part("tiles").hasChildNodes()) showCluster(cluster, new Map());
  /** @type {[ClusterStats, RulesStatus]} */
  const [stats, rules] = await Promise.all([getJSON("v1/cluster/stats"), getJSON("v1/rules/status")]);
  // A node keeps a reading for a second, and a reading grows with the square of the number of nodes.
  const seconds = Math.max(1.1, cluster.nodes.length / 100);
  const rates = meter.read(stats);
  showCluster(cluster, rates);
  showRules(rules);
  nodeMap.update(cluster, rates, seconds);
  feed.noteRules(rules);
  feed.start();
  return seconds;
}

async function main() {
  for (;;) {
    let seconds = 1;
    try {
      if (document.hidden) feed.stop();
      else seconds = await refresh();
    } catch (error) {
      const locked = refusedWith(error, 401);
      showApp(!locked);
      if (locked) {
        feed.stop();
        await askForToken();
        continue;
      }
      showHealth(
        "no answer",
        "violated",
        `This node gives no picture of the cluster, so what follows may be old: ${messageOf(error)}.`,
      );
    }
    await sleep(seconds * 1000);
  }
}

void main();
