// The list of the newest verdicts. It asks for them afresh, so its work does not grow with their rate.

const FEED_ROWS = 100;
/** How many of the newest verdicts a search by key looks through. */
const FEED_SEARCHED = 1000;
const FEED_EVERY_MS = 1500;
const FEED_OUTCOMES = "violated,inconclusive";

class Feed {
  /** @type {Newest | undefined} */
  answer;
  answeredAt = 0;
  /** The question that is asked, and the rows that are drawn. */
  asked = "";
  drawn = "";
  loads = 0;
  paused = false;
  hovered = false;
  trouble = "";

  rule = byID("filter-rule", HTMLSelectElement);
  key = byID("filter-key", HTMLInputElement);
  shadow = byID("filter-shadow", HTMLInputElement);
  outcomes = [...part("filters").querySelectorAll("input")].filter((input) => !input.id);

  constructor() {
    for (const input of [...this.outcomes, this.shadow, this.rule, this.key]) input.oninput = () => this.writeFilters();
    addEventListener("hashchange", () => this.readFilters());
    part("pause").onclick = () => {
      this.paused = !this.paused;
      part("pause").ariaPressed = String(this.paused);
      this.draw();
    };
    // A finger leaves no pointer behind, so only a mouse holds the rows.
    part("feed-rows").onpointerenter = (event) => (this.hovered = event.pointerType === "mouse");
    part("feed-rows").onpointerleave = () => (this.hovered = false);
    this.readFilters();
    setInterval(() => this.draw(), 250);
    void this.poll();
  }

  /** @param {RulesStatus} status */
  noteRules(status) {
    for (const r of allRules(status)) this.offerRule(r.entity, r.rule);
  }

  /**
   * Returns the value of a rule's option, which it adds if need be.
   * @type {(entity: string, rule: string) => string}
   */
  offerRule(entity, rule) {
    const value = JSON.stringify([entity, rule]);
    if (![...this.rule.options].some((option) => option.value === value))
      this.rule.append(html("option", { value }, `${entity} ${rule}`));
    return value;
  }

  readFilters() {
    const [fields, before] = [address(), this.filters()];
    const [outcomes, rule] = [(fields.get("outcome") ?? FEED_OUTCOMES).split(","), fields.get("rule")];
    for (const box of this.outcomes) box.checked = outcomes.includes(box.value);
    this.rule.value = rule ? this.offerRule(fields.get("of") ?? "", rule) : "";
    this.shadow.checked = fields.has("shadow");
    this.key.value = fields.get("contains") ?? "";
    if (this.filters() !== before) this.refilter();
  }

  filters() {
    return JSON.stringify([this.question(), this.key.value]);
  }

  writeFilters() {
    const { entity, rule, outcome } = this.question();
    amendAddress({
      outcome: outcome === FEED_OUTCOMES ? undefined : outcome,
      of: entity || undefined,
      rule: rule || undefined,
      shadow: this.shadow.checked ? "true" : undefined,
      contains: this.key.value || undefined,
    });
    this.refilter();
  }

  question() {
    /** @type {[string, string]} */
    const [entity, rule] = JSON.parse(this.rule.value || '["",""]');
    const outcome = this.outcomes.flatMap((box) => (box.checked ? [box.value] : [])).join();
    const limit = String(this.key.value ? FEED_SEARCHED : FEED_ROWS);
    return { entity, rule, outcome, limit, ...(this.shadow.checked && { shadow: "true" }) };
  }

  refilter() {
    if (this.asked === String(new URLSearchParams(this.question()))) this.drawRows();
    else void this.load();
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
    const [asked, load] = [String(new URLSearchParams(question)), ++this.loads];
    if (asked !== this.asked) [this.asked, this.answer] = [asked, undefined];
    try {
      /** @type {Newest} */
      const answer = question.outcome
        ? await getJSON(`v1/verdicts/newest?${asked}`)
        : { verdicts: [], counts: [], shards_missing: 0 };
      if (load !== this.loads) return;
      const first = !this.answer;
      [this.answer, this.answeredAt, this.trouble] = [answer, performance.now(), ""];
      if (first) this.drawRows();
    } catch (error) {
      if (load !== this.loads) return;
      this.trouble = messageOf(error);
      if (!this.answer) this.drawRows();
    }
  }

  draw() {
    // Rows hold still under the pointer and the keyboard, or nobody could pick one.
    const held = this.paused || this.hovered || part("feed-rows").matches(":has(:focus-visible), [data-held]");
    const total = sum(this.answer?.counts ?? [], (c) => c.satisfied + c.violated + c.inconclusive);
    const state = [
      this.answer && `${count(total)} in all`,
      this.answer && this.key.value && `keys searched among the newest ${count(this.answer.verdicts.length)}`,
      held && "list held",
    ];
    say(part("feed-state"), state.filter(Boolean).join(" · "));
    const warning = this.warning();
    say(part("feed-notice"), warning).hidden = !warning;
    if (!held) this.drawRows();
  }

  warning() {
    if (!this.answer) return this.trouble && `The list can't be read: ${this.trouble}.`;
    if (!this.paused && performance.now() - this.answeredAt > SILENCE_MS)
      return `This list is ${secondsSince(this.answeredAt)} s old: ${this.trouble || "the node is not answering"}.`;
    const missing = this.answer.shards_missing;
    return missing ? `This list is partial: ${plural(missing, "shard")} did not answer.` : "";
  }

  drawRows() {
    const rows = (this.answer?.verdicts ?? []).filter((v) => v.key.includes(this.key.value)).slice(0, FEED_ROWS);
    part("feed-empty").hidden = rows.length > 0 || !this.answer || this.answer.shards_missing > 0;
    const drawn = `${keyLink("", "")} ${rows.map((v) => v.id)}`;
    if (drawn !== this.drawn) fill(part("feed-rows"), ...rows.map(verdictRow));
    this.drawn = drawn;
  }
}

/** @param {Verdict} v */
function verdictRow(v) {
  const link = html(
    "a",
    { href: keyLink(v.entity, v.key, v), title: visible(v.key), "data-verdict": v.id },
    shorten(v.key, 200),
  );
  return html(
    "tr",
    {},
    html("td", { class: "quiet", title: v.time ?? "" }, timeOrDate(v.time)),
    html("td", {}, badge(v.outcome)),
    html("td", { class: "name" }, html("span", { class: "quiet" }, `${shorten(v.entity, 40)} `), link),
    html("td", { class: "name", title: v.rule === "*" ? MARK_MEANING : "" }, v.rule, v.shadow && " (shadow)"),
    html("td", { class: "quiet", title: visible(v.message) }, v.message),
  );
}
