// The filters that the chart, the counts and the list share. The address is their only store.

const USUAL_OUTCOMES = "violated,inconclusive";
const USUAL_SINCE = "24h";
const MINUTE_MS = 60_000;
/** These have no control of their own, and go to the node as they are. */
const CHIP_FIELDS = ["cause", "step", "reason", "link", "service", "label", "record", "set"];

/**
 * Returns the address with other filters, which begins again at the newest verdicts.
 * @param {Record<string, string | undefined>} changes
 */
const filterLink = (changes) => addressWith({ ...changes, page: undefined });

/** Returns the filters as a node takes them, but with `since` as the address has it. */
function filterQuery() {
  const fields = address();
  const query = new URLSearchParams({
    outcome: fields.get("outcome") ?? USUAL_OUTCOMES,
    entity: fields.get("of") ?? "",
    since: fields.get("since") ?? (fields.has("open") ? "" : USUAL_SINCE), // an old verdict is no less open
    shadow: String(fields.has("shadow") || fields.has("rule")), // whoever chooses a rule asks for its verdicts
  });
  for (const [name, value] of fields)
    if (["rule", "until", "open", ...CHIP_FIELDS].includes(name)) query.append(name, value);
  return query;
}

/**
 * Asks for a search or a summary. An age goes back to a whole minute, which a node can count without reading its verdicts.
 * @template T
 * @param {string} call
 * @param {URLSearchParams} filters
 * @param {Record<string, string>} [more]
 * @returns {Promise<T>}
 */
function findVerdicts(call, filters, more = {}) {
  const query = new URLSearchParams([...filters, ...Object.entries(more)]);
  const since = sinceOf(filters);
  if (since) query.set("since", new Date(since).toISOString());
  return getJSON(`v1/verdicts/${call}?${query}`);
}

/**
 * Returns the start of the range in milliseconds, or NaN.
 * @param {URLSearchParams} filters
 */
function sinceOf(filters) {
  const since = filters.get("since") ?? "";
  const [, n, unit] = since.match(/^(\d{1,4})([mhd])$/) ?? [];
  if (!n) return since.includes("T") ? Date.parse(since) : NaN;
  return (Math.floor(nodeNow() / MINUTE_MS) - Number(n) * (unit === "m" ? 1 : unit === "h" ? 60 : 1440)) * MINUTE_MS;
}

/**
 * Returns a time as a datetime-local input takes it.
 * @param {number} ms since 1970, or NaN
 */
const localMinute = (ms) =>
  ms ? new Date(ms - new Date(ms).getTimezoneOffset() * MINUTE_MS).toISOString().slice(0, 16) : "";

class Filters {
  rule = byID("filter-rule", HTMLSelectElement);
  range = byID("filter-range", HTMLSelectElement);
  key = byID("filter-key", HTMLInputElement);
  shadow = byID("filter-shadow", HTMLInputElement);
  open = byID("filter-open", HTMLInputElement);
  times = ["filter-since", "filter-until"].map((id) => byID(id, HTMLInputElement));
  outcomes = [...part("filters").querySelectorAll("input")].filter((input) => !input.id);
  /** The controls already show the change of the address that is about to be reported. */
  amended = false;

  /** @param {() => void} changed */
  constructor(changed) {
    for (const box of this.outcomes)
      box.oninput = () => {
        const outcome = this.outcomes.flatMap((box) => (box.checked ? [box.value] : [])).join();
        this.amend({ outcome: outcome === USUAL_OUTCOMES ? undefined : outcome });
      };
    this.shadow.oninput = () => this.amend({ shadow: this.shadow.checked ? "true" : undefined });
    this.open.oninput = () => this.amend({ open: this.open.checked ? "true" : undefined });
    this.key.oninput = () => {
      amendAddress({ contains: this.key.value || undefined, page: undefined }); // Back should not undo each letter
      changed();
    };
    this.range.oninput = () => {
      if (this.range.value === "chosen") part("filter-times").hidden = false;
      else this.amend({ since: this.range.value, until: undefined });
    };
    part("filter-times").onsubmit = (event) => {
      event.preventDefault();
      const [since, until] = this.times.map((input) => (input.value ? new Date(input.value).toISOString() : undefined));
      this.amend({ since, until });
    };
    this.rule.oninput = () => {
      const [entity, rule] = JSON.parse(this.rule.value || "[]");
      this.amend({ of: entity, rule });
    };
    part("filter-more").onsubmit = (event) => {
      event.preventDefault();
      this.add(byID("filter-name", HTMLSelectElement).value, byID("filter-value", HTMLInputElement));
    };
    addEventListener("hashchange", () => {
      if (!this.amended) this.show(); // which would undo the keys that were typed since
      this.amended = false;
      changed();
    });
    this.show();
  }

  /** @param {Record<string, string | undefined>} changes */
  amend(changes) {
    const before = location.hash;
    location.hash = filterLink(changes);
    this.amended ||= location.hash !== before;
    this.show();
  }

  /** @type {(name: string, input: HTMLInputElement) => void} */
  add(name, input) {
    const fields = new URLSearchParams(filterLink({}).slice(1));
    fields[name === "label" || name === "record" ? "append" : "set"](name, input.value.trim());
    [location.hash, input.value] = [String(fields), ""];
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

  show() {
    const [fields, query] = [address(), filterQuery()];
    const [entity, rule, since, until] = ["entity", "rule", "since", "until"].map((name) => query.get(name) ?? "");
    for (const box of this.outcomes) box.checked = !!query.get("outcome")?.split(",").includes(box.value);
    this.rule.value = rule || entity ? this.offerRule(entity ?? "", rule ?? "") : "";
    this.shadow.checked = fields.has("shadow");
    this.key.value = fields.get("contains") ?? "";
    const preset = !until && [...this.range.options].some((option) => option.value === since);
    this.range.value = preset ? (since ?? "") : "chosen";
    this.open.checked = fields.get("open") === "true";
    part("filter-times").hidden = preset;
    [sinceOf(query), Date.parse(until ?? "")].forEach((ms, i) =>
      Object.assign(this.times[i] ?? {}, { value: localMinute(ms) }),
    );

    /** @type {(text: string, href: string) => HTMLElement} */
    const chip = (text, href) => html("a", { class: "chip", href, title: "Remove this filter" }, `${text} ×`);
    const chips = [...fields].flatMap(([name, value]) => {
      const others = new URLSearchParams(filterLink({}).slice(1));
      others.delete(name, value);
      return CHIP_FIELDS.includes(name) ? [chip(`${name}: ${shorten(value, 80)}`, `#${others}`)] : [];
    });
    const range = `${minuteOrDate(sinceOf(query))} to ${until ? minuteOrDate(Date.parse(until)) : "now"}`;
    refill(part("chips"), !preset && chip(range, filterLink({ since: undefined, until: undefined })), ...chips);
  }
}
