// The list of live verdicts. Its memory and its drawing are bounded, whatever their rate.

const FEED_ROWS = 100;
/** How many verdicts a change of filter looks back over. */
const FEED_KEPT = 10_000;
/** A cluster with more verdicts than this is followed from now, not from its start. */
const FEED_REPLAYED = 100_000;

class Feed {
  /** @type {Verdict[]} oldest first */
  kept = [];
  /** @type {Verdict[]} */
  matching = [];
  received = 0;
  cursor = "";
  /** The cluster's count of verdicts. */
  total = 0;
  stale = false;
  paused = false;
  trouble = "";
  /** @type {AbortController | undefined} */
  stream;

  rule = byID("filter-rule", HTMLSelectElement);
  key = byID("filter-key", HTMLInputElement);
  outcomes = [...part("filters").querySelectorAll("input")].filter((input) => input.type === "checkbox");

  constructor() {
    for (const box of this.outcomes) box.onchange = () => this.restart();
    this.rule.onchange = this.key.oninput = () => this.refilter();
    part("pause").onclick = () => {
      this.paused = !this.paused;
      part("pause").ariaPressed = String(this.paused);
      this.draw();
    };
    setInterval(() => this.draw(), 250);
  }

  /** @param {RulesStatus} status */
  noteRules(status) {
    this.total = sum(status.rules, (r) => r.satisfied + r.violated + r.inconclusive);
    const listed = new Set([...this.rule.options].map((option) => option.value));
    for (const name of new Set([...status.rules.map((r) => r.rule), "*"])) {
      if (!listed.has(name)) this.rule.append(html("option", { value: name }, name));
    }
  }

  stop() {
    this.stream?.abort();
    this.stream = undefined;
  }

  /** Follows the stream, unless it does already. */
  start() {
    if (!this.stream) void this.follow((this.stream = new AbortController()).signal);
  }

  /** The node filters by outcome, and a cursor holds for one choice of outcomes. */
  restart() {
    this.stop();
    this.forget();
    this.start();
  }

  forget() {
    [this.kept, this.received, this.cursor] = [[], 0, ""];
    this.refilter();
  }

  /** @param {AbortSignal} signal */
  async follow(signal) {
    const outcome = this.outcomes
      .filter((box) => box.checked)
      .map((box) => box.value)
      .join();
    const beginning = () => (this.total > FEED_REPLAYED ? "now" : "");
    let after = this.cursor || beginning();
    while (outcome && !signal.aborted) {
      try {
        await this.read(
          await call(`v1/verdicts?${new URLSearchParams({ follow: "true", outcome, after })}`, signal),
          signal,
        );
      } catch (error) {
        if (signal.aborted) return;
        if (after && refusedWith(error, 400, 410)) {
          after = after === "now" ? "" : beginning();
          this.forget();
          continue;
        }
      }
      this.trouble = "reconnecting…";
      await sleep(1000);
      after = this.cursor || after;
    }
  }

  /**
   * Verdicts count once a cursor follows them, so none shows twice after a reconnection.
   * @param {Response} response
   * @param {AbortSignal} signal
   */
  async read(response, signal) {
    /** @type {Verdict[]} */
    let batch = [];
    for await (const lines of linesOf(response)) {
      if (signal.aborted) return;
      for (const line of lines) {
        /** @type {Verdict | {cursor: string}} */
        const item = JSON.parse(line);
        if ("cursor" in item) {
          this.add(batch);
          [batch, this.cursor, this.trouble] = [[], item.cursor, ""];
        } else {
          batch.push(item);
        }
      }
    }
  }

  /** @param {Verdict[]} batch */
  add(batch) {
    const matching = this.select(batch);
    this.received += batch.length;
    this.kept = this.kept.concat(batch).slice(-FEED_KEPT);
    this.matching = this.matching.concat(matching).slice(-FEED_ROWS);
    this.stale ||= matching.length > 0;
  }

  /** @param {Verdict[]} verdicts */
  select(verdicts) {
    const [rule, key] = [this.rule.value, this.key.value];
    return verdicts.filter((v) => (!rule || v.rule === rule) && v.key.includes(key));
  }

  refilter() {
    this.matching = this.select(this.kept).slice(-FEED_ROWS);
    this.drawRows();
  }

  draw() {
    // Rows hold still under the pointer and the keyboard, or nobody could pick one.
    const held = this.paused || part("feed-rows").matches(":hover, :has(:focus-visible)");
    fill(part("feed-state"), this.trouble || `${count(this.received)} received${held ? ", list held" : ""}`);
    if (this.stale && !held) this.drawRows();
  }

  drawRows() {
    this.stale = false;
    part("feed-empty").hidden = this.matching.length > 0;
    fill(part("feed-rows"), ...this.matching.toReversed().map(verdictRow));
  }
}

/** @param {Verdict} v */
function verdictRow(v) {
  const link = html("a", { href: keyLink(v.entity, v.key, v) }, shorten(v.key, 200));
  return html(
    "tr",
    {},
    html("td", {}, badge(v.outcome)),
    html("td", {}, html("span", { class: "quiet" }, `${shorten(v.entity, 40)} `), link),
    html("td", {}, v.rule),
    html("td", { class: "quiet", title: visible(v.message) }, v.message),
  );
}
