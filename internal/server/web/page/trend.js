// The counts of the verdicts that pass the filters: over time, and by rule, cause and link.

const TREND_EVERY_MS = 3000;
const GROUPS_SHOWN = 50;
/** @type {Record<string, string>} the reasons whose codes say too little */
const REASON_WORDS = {
  match: "matched",
  missing_event: "an event never came",
  dropped: "an event was dropped",
  conflict: "two events had one id",
  rule_error: "the rule could not be evaluated",
  limit: "a limit was passed",
  expired: "the key had expired",
  no_start: "the key's start was not seen",
};

class Trend {
  asked = "";
  loads = 0;
  loading = 0;
  /** When the counts were read, and when the latest reading began. */
  readAt = 0;
  askedAt = 0;
  /** The filters for which the links were too many. */
  linkless = "";
  /** @type {Record<string, number>} in milliseconds by entity, if they differ */
  retentions = {};
  chart = new Chart();

  constructor() {
    setInterval(() => this.showAge(), 250);
    void this.poll();
  }

  showAge() {
    const late = this.loading > 0 && performance.now() - this.askedAt > TREND_EVERY_MS;
    const why = feed.paused ? "paused, " : late ? "waiting for the node, " : "";
    const old = this.readAt && (why || performance.now() - this.readAt > SILENCE_MS);
    say(part("trend-age"), old ? `${why}${secondsSince(this.readAt)} s old` : "");
    part("total-note").hidden = !address().has("contains");
  }

  /**
   * Returns the time before which verdicts of any entity may have expired, and a note that also tells of one whose retention is shorter.
   * @type {(filters: URLSearchParams, wholeSince: number) => {since: number, note: string}}
   */
  expiry(filters, wholeSince) {
    if (!wholeSince) return { since: NaN, note: "" };
    const kept = filters.get("entity") ? [] : Object.entries(this.retentions);
    const longest = Math.max(...kept.map(([, ms]) => ms));
    const shorter = kept.flatMap(([entity, ms]) => (ms < longest ? [entity] : [])).join(", ");
    return {
      since: shorter ? Math.min(wholeSince, nodeNow() - longest) : wholeSince,
      note: `verdicts ${shorter && `of ${shorten(shorter, 60)} `}before ${minuteOrDate(wholeSince)} may have expired · `,
    };
  }

  async poll() {
    for (let took = 0; ;) {
      await sleep(Math.min(TREND_EVERY_MS + 10 * took, 4 * TREND_EVERY_MS));
      const began = performance.now();
      if (!document.hidden && !feed.paused && !this.loading) await this.load();
      took = performance.now() - began;
    }
  }

  refilter() {
    if (this.asked !== String(filterQuery())) void this.load();
  }

  async load() {
    if (part("app").hidden) return;
    const [filters, load] = [filterQuery(), ++this.loads];
    if (this.asked !== String(filters)) part("trend").ariaBusy = "true";
    this.asked = String(filters);
    this.loading++;
    this.askedAt = performance.now();
    try {
      const counts = filters.get("outcome") ? await countGroups(filters, this.linkless !== this.asked) : undefined;
      if (counts?.linkless) this.linkless = String(filters);
      const bars = counts && barsFor(filters, counts.groups);
      /** @type {Summary | undefined} */
      const times =
        bars && (await findVerdicts("summary", filters, { group_by: "minute", minutes: String(bars.minutes) }));
      if (load !== this.loads) return;
      this.readAt = performance.now();
      const expiry = this.expiry(filters, Date.parse(times?.whole_since ?? ""));
      this.chart.show(bars, times?.groups ?? [], expiry.since);
      showCounts(counts, Math.max(counts?.shards_missing ?? 0, times?.shards_missing ?? 0), bars, expiry.note);
    } catch (error) {
      if (load !== this.loads) return;
      const old = !part("trend").ariaBusy;
      if (!old) {
        this.chart.show(undefined, []);
        showCounts(undefined, 0);
      }
      say(part("trend-notice"), `The counts ${old ? "are old" : "can't be read"}: ${messageOf(error)}.`).hidden = false;
      return;
    } finally {
      this.loading--;
    }
    part("trend").ariaBusy = null;
  }
}

/**
 * If each request has a source of its own, there are too many links to count.
 * @param {URLSearchParams} filters
 * @param {boolean} tryLinks
 * @returns {Promise<Summary & {linkless?: boolean}>}
 */
async function countGroups(filters, tryLinks) {
  try {
    /** @type {Summary | false} */
    const all = tryLinks && (await findVerdicts("summary", filters, { group_by: "rule,reason,cause,link" }));
    if (all && !all.more) return all;
  } catch (error) {
    if (!refusedWith(error, 400)) throw error;
  }
  /** @type {Summary} */
  const some = await findVerdicts("summary", filters, { group_by: "rule,reason,cause" });
  return { ...some, linkless: true };
}

/**
 * A range with no end begins a little before its first verdict, so that a short incident fills the chart.
 * @type {(filters: URLSearchParams, groups: Group[]) => Bars}
 */
function barsFor(filters, groups) {
  const [since, until] = [sinceOf(filters) || 0, Date.parse(filters.get("until") ?? "")];
  const times = groups.flatMap((g) => [g.first, g.last]).flatMap((time) => (time ? [Date.parse(time)] : []));
  const end = until || Math.max(nodeNow(), ...times.map((time) => time + 1));
  const first = Math.min(end, ...times);
  const start = Math.min(first - (end - first) / 8, end - FEWEST_BARS * MINUTE_MS);
  return barsOver(until && since ? since : Math.max(since, start), end);
}

/**
 * @param {(Summary & {linkless?: boolean}) | undefined} counts
 * @param {number} missing shards
 * @param {Bars} [bars]
 */
function showCounts(counts, missing, bars, expired = "") {
  const [groups, total] = [counts?.groups ?? [], count(totalOf(counts?.total))];
  say(part("total"), !counts ? "" : missing ? `${total} in the shards that answered` : `${total} in all`);
  say(part("chart-note"), bars ? `${expired}a bar is ${plural(bars.minutes, "minute")} · drag to choose a time` : "");
  const notices = [
    missing > 0 && `These counts are partial: ${plural(missing, "shard")} did not answer.`,
    counts?.more && "There are too many groups, so the tables lack the smallest.",
    counts?.linkless && "There are too many links to count. Choose a rule or a shorter time.",
  ].filter(Boolean);
  say(part("trend-notice"), notices.join(" ")).hidden = notices.length === 0;
  const failures = filterQuery()
    .get("outcome")
    ?.split(",")
    .filter((outcome) => outcome !== "satisfied")
    .join();
  const apart = groups.flatMap((g) => [
    { ...g, satisfied: 0 },
    { ...g, violated: 0, inconclusive: 0 },
  ]);
  /** @param {Group} g */
  const outcomeOf = (g) => (g.satisfied ? "satisfied" : failures === USUAL_OUTCOMES ? undefined : failures);
  showGroups("by-rule", apart.filter(totalOf), (g) => ({
    filter: { of: g.entity, rule: g.rule, outcome: outcomeOf(g) },
    name: `${g.rule}${g.shadow ? " (shadow)" : ""}${g.satisfied ? " (satisfied)" : ""}`,
    note: g.entity,
  }));
  part("cause-hint").hidden = !groups.some((g) => g.cause === "absent" && g.reason === "no_match");
  showGroups("by-cause", apart.filter(totalOf), (g) => ({
    filter: { cause: g.cause, step: g.step, reason: g.reason, outcome: outcomeOf(g) },
    name: `${causeName(g)}${g.satisfied ? " (satisfied)" : ""}`,
    note: g.step,
  }));
  const linked = groups.filter((g) => g.link);
  showGroups("by-link", linked, (g) => ({ filter: { link: g.link }, name: g.link ?? "" }));
}

/** @param {{cause?: string, reason?: string}} of */
function causeName({ cause, reason = "" }) {
  const words = REASON_WORDS[reason] ?? reason.replaceAll("_", " ");
  if (!cause || cause === "none") return words;
  const name = cause === "absent" ? "absent or unlinked" : cause; // a verdict's own past can't tell
  return reason === "no_match" ? name : `${name}, ${words}`;
}

/**
 * Fills a table with the sums of the groups that share a row.
 * @param {string} id
 * @param {Group[]} groups
 * @param {(group: Group) => GroupRow} rowOf
 */
function showGroups(id, groups, rowOf) {
  const rows = [...Map.groupBy(groups, (g) => JSON.stringify(rowOf(g)))].map(([row, members]) => ({
    .../** @type {GroupRow} */ (JSON.parse(row)),
    members,
    failed: sum(members, (g) => g.violated + g.inconclusive),
    all: sum(members, totalOf),
  }));
  rows.sort((a, b) => b.failed - a.failed || b.all - a.all);
  const lines = rows.slice(0, GROUPS_SHOWN).map(({ filter, name, note, members, all }) => {
    const times = members.flatMap((g) => [g.first ?? "", g.last ?? ""]).sort();
    const unlinked = sum(members, (g) => (g.cause === "unlinked" ? totalOf(g) : 0));
    const perhaps = sum(members, (g) => (g.cause === "absent" ? totalOf(g) : 0));
    const range = perhaps ? `${count(unlinked)} to ${count(unlinked + perhaps)}` : count(unlinked);
    return html(
      "tr",
      {},
      html("td", { class: "name" }, html("a", { href: filterLink(filter) }, name), " ", quiet(note)),
      html("td", { class: "number" }, count(all)),
      id === "by-link" && html("td", { class: `number ${unlinked ? "violated" : "quiet"}` }, range),
      ...[times[0], times.at(-1)].map((time) => html("td", { class: "quiet" }, minuteOrDate(Date.parse(time ?? "")))),
    );
  });
  const left = rows.length - lines.length;
  refill(part(id), ...lines, left > 0 && html("tr", {}, html("td", { class: "quiet" }, `and ${count(left)} more`)));
}
