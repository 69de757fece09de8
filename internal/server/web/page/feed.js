// The list of the verdicts that pass the filters, a page at a time. It asks for them afresh, so its work does not grow with their rate.

const FEED_ROWS = 100;
/** How many verdicts a page has while it is searched by key. */
const FEED_SEARCHED = 1000;
const FEED_EVERY_MS = 1500;

class Feed {
  /** @type {Found | undefined} */
  answer;
  answeredAt = 0;
  /** When the list last went on after a pause, in which no answer was due. */
  resumedAt = 0;
  /** @type {Found | undefined} an older answer, while the list is held */
  shown;
  /** The question that is asked, and the rows that are drawn. */
  asked = "";
  drawn = "";
  loads = 0;
  paused = false;
  hovered = false;
  trouble = "";

  constructor() {
    part("pause").onclick = () => {
      this.paused = !this.paused;
      part("pause").ariaPressed = String(this.paused);
      this.resumedAt = performance.now();
      this.draw();
    };
    addEventListener("visibilitychange", () => (this.resumedAt = performance.now()));
    // A finger leaves no pointer behind, so only a mouse holds the rows.
    part("feed-rows").onpointerenter = (event) => (this.hovered = event.pointerType === "mouse");
    part("feed-rows").onpointerleave = () => (this.hovered = false);
    part("pick-all").oninput = () => {
      for (const box of this.boxes()) box.checked = byID("pick-all", HTMLInputElement).checked;
      this.showPicked();
    };
    part("feed-rows").oninput = () => this.showPicked();
    part("feed-resolve").onclick = () => askToResolve(plural(this.picked().length, "verdict"), { ids: this.picked() });
    setInterval(() => this.draw(), 250);
    void this.poll();
  }

  boxes() {
    return [...part("feed-rows").querySelectorAll("input")];
  }

  picked() {
    return this.boxes().flatMap((box) => (box.checked ? [box.value] : []));
  }

  showPicked() {
    const [n, all] = [this.picked().length, this.boxes().length];
    say(part("feed-resolve"), `Resolve ${count(n)}…`).hidden = n === 0;
    Object.assign(part("pick-all"), { checked: n > 0 && n === all, indeterminate: n > 0 && n < all });
    part("pick-label").hidden = all === 0;
  }

  question() {
    const query = filterQuery();
    query.set("limit", String(address().has("contains") ? FEED_SEARCHED : FEED_ROWS));
    query.set("page", address().get("page") ?? "");
    return query;
  }

  refilter() {
    if (this.asked !== String(this.question())) void this.load();
    else this.drawRows(this.shown);
  }

  async poll() {
    for (;;) {
      await sleep(FEED_EVERY_MS);
      if (!document.hidden && !this.paused) await this.load();
    }
  }

  async load() {
    if (part("app").hidden) return;
    const question = this.question();
    const [asked, load] = [String(question), ++this.loads];
    if (asked !== this.asked)
      [this.asked, this.answer, this.shown, part("feed").scrollTop] = [asked, undefined, undefined, 0];
    try {
      /** @type {Found} */
      const answer = question.get("outcome")
        ? await findVerdicts("search", question)
        : { verdicts: [], more: false, shards_missing: 0 };
      if (load !== this.loads) return;
      const first = !this.answer;
      [this.answer, this.answeredAt, this.trouble] = [answer, performance.now(), ""];
      if (first) this.drawRows();
      else if (this.picked().length > 0) await this.renewHeldRows(question, load);
    } catch (error) {
      if (load !== this.loads) return;
      this.trouble = messageOf(error);
      if (!this.answer) this.drawRows();
    }
  }

  /**
   * Keeps ticked rows in their places, but not as they were, or somebody else's resolution would be replaced unseen.
   * @param {URLSearchParams} question
   * @param {number} load
   */
  async renewHeldRows(question, load) {
    const held = this.shown;
    if (!held) return;
    const newest = Math.max(...held.verdicts.map((v) => Date.parse(v.time ?? "") || 0));
    question.set("until", new Date(newest + 1).toISOString());
    /** @type {Found} */
    const now = await findVerdicts("search", question);
    if (load !== this.loads || held !== this.shown || now.shards_missing > 0) return;
    const byId = new Map(now.verdicts.map((v) => [v.id, v]));
    // Verdicts that have become visible since may have pushed the oldest rows past the answer's end.
    const end = now.more ? Date.parse(now.verdicts.at(-1)?.time ?? "") : -Infinity;
    const isCovered = (/** @type {number} */ time) => time > end && time <= newest;
    const renew = (/** @type {Found} */ page) => ({
      ...page,
      verdicts: page.verdicts.flatMap((v) => byId.get(v.id) ?? (isCovered(Date.parse(v.time ?? "")) ? [] : v)),
    });
    this.answer &&= renew(this.answer); // it is older, and is drawn once no row is ticked
    this.drawRows(renew(held));
  }

  draw() {
    // Rows hold still under the pointer and the keyboard, or nobody could pick one.
    const held =
      this.paused || this.hovered || part("feed-rows").matches(":has(:focus-visible, :checked), [data-held]");
    say(part("feed-state"), held ? "list held" : "");
    const warning = this.warning();
    say(part("feed-notice"), warning).hidden = !warning;
    if (!held) this.drawRows();
  }

  warning() {
    if (!this.answer) return this.trouble && `The list can't be read: ${this.trouble}.`;
    if (!this.paused && performance.now() - Math.max(this.answeredAt, this.resumedAt) > SILENCE_MS)
      return `This list is ${secondsSince(this.answeredAt)} s old: ${this.trouble || "the node is not answering"}.`;
    const missing = this.answer.shards_missing;
    return missing ? `This list is partial: ${plural(missing, "shard")} did not answer.` : "";
  }

  drawRows(page = this.answer) {
    const [all, wanted] = [page?.verdicts ?? [], address().get("contains") ?? ""];
    const rows = all.filter((v) => v.key.includes(wanted));
    part("feed-empty").hidden = rows.length > 0 || !page || page.more || page.shards_missing > 0;
    const drawn = `${new Date().toDateString()} ${keyLink("", "")} ${page?.next} ${all.length} ${rows.map((v) => v.id + (v.resolution?.time ?? ""))}`;
    if (drawn !== this.drawn) {
      const picked = this.shown ? this.picked() : [];
      fill(part("feed-rows"), ...rows.map(verdictRow));
      for (const box of this.boxes()) box.checked = picked.includes(box.value);
      this.showPicked();
      const later = address().has("page");
      const which = later ? `${count(all.length)} older verdicts` : `the newest ${count(all.length)}`;
      refill(
        part("pages"),
        page?.more && html("a", { id: "older", href: addressWith({ page: page.next }) }, "Older"),
        later && page?.more === false && quiet("No older one matches."),
        later && !page && quiet("Reading…"),
        later && html("a", { id: "newest", href: filterLink({}) }, "Newest"),
        quiet(wanted ? `Keys were searched among ${which}.` : (later || page?.more) && `These are ${which}.`),
      );
    }
    [this.drawn, this.shown] = [drawn, page];
  }
}

/** @param {Verdict} v */
function verdictRow(v) {
  const link = html(
    "a",
    { href: keyLink(v.entity, v.key, v), title: visible(v.key), "data-verdict": v.id },
    shorten(v.key, 200),
  );
  const pick =
    v.outcome !== "satisfied" &&
    !v.resolution &&
    html("input", { type: "checkbox", value: v.id, "aria-label": visible(`Select ${shorten(v.key, 80)}, ${v.rule}`) });
  return html(
    "tr",
    {},
    html("td", { class: "quiet", title: v.time ?? "" }, html("label", {}, pick, timeOrDate(v.time))),
    html("td", {}, badge(v.outcome)),
    html("td", { class: "name" }, html("span", { class: "quiet" }, `${shorten(v.entity, 40)} `), link),
    html("td", { class: "name", title: v.rule === "*" ? MARK_MEANING : "" }, v.rule, v.shadow && " (shadow)"),
    html(
      "td",
      { class: "name" },
      v.services && html("b", {}, `${v.services.join(" -> ")}: `),
      quiet(v.message),
      ...Object.entries(v.record ?? {}).map(([name, value]) => html("code", {}, ` ${name}=${value}`)),
      resolutionNote(v.resolution ?? (v.reopened && { ...v.reopened, as: "reopened" })),
    ),
  );
}
