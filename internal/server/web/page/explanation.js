// The explanation of the key that the address names after its "#".

const FINDINGS_SHOWN = 100;
const STOPS_SHOWN = 12;
/** A history of more than WHOLE_EVENTS is drawn a window at a time, which leaves the marked events in view. */
const WHOLE_EVENTS = 40;
const WINDOW_EVENTS = 9;

/** @param {{rule: string, trigger?: EventID}} instance */
const instanceName = ({ rule, trigger }) => (trigger ? `${rule} ${trigger.source}:${trigger.seq}` : rule);

/** @type {(entity: string, key: string, verdict?: Verdict) => string} */
const keyLink = (entity, key, verdict) =>
  `#${new URLSearchParams({ entity, key, ...(verdict && { at: instanceName(verdict) }) })}`;

class KeyPanel {
  /** Counts loads, so that a slow answer can't replace a later one. */
  loads = 0;

  constructor() {
    addEventListener("hashchange", () => void this.load());
    part("key-refresh").onclick = () => this.load();
    part("key-close").onclick = () => (location.hash = "");
    part("lookup").onsubmit = (event) => {
      event.preventDefault();
      const link = keyLink(byID("lookup-entity", HTMLInputElement).value, byID("lookup-key", HTMLInputElement).value);
      if (location.hash === link) void this.load();
      location.hash = link;
    };
  }

  async load() {
    const wanted = new URLSearchParams(location.hash.slice(1));
    const [entity, key, load] = [wanted.get("entity"), wanted.get("key"), ++this.loads];
    part("explanation").hidden = !entity || !key;
    if (!entity || !key) return;
    fill(part("key-name"), shorten(`${entity} ${key}`, 200));
    fill(part("key-facts"), "reading the trace logs…");
    showNotices([]);
    part("key-body").hidden = true;
    scrollTo(0, 0);
    try {
      // A browser would take these two names for steps in the path, however they are escaped.
      if ([entity, key].some((name) => name === "." || name === ".."))
        throw new Error("use rove explain for this name");
      /** @type {Explanation} */
      const x = await getJSON(`v1/monitors/${encodeURIComponent(entity)}/${encodeURIComponent(key)}/explanation`);
      if (load === this.loads) showExplanation(x, wanted.get("at"));
    } catch (error) {
      if (load !== this.loads) return;
      fill(part("key-facts"));
      showNotices([`No explanation: ${messageOf(error)}.`]);
    }
  }
}

/** @param {string[]} texts */
function showNotices(texts) {
  fill(part("key-notices"), ...texts.map((text) => html("p", { class: "notice" }, text)));
}

/**
 * @param {Explanation} x
 * @param {string | null} wanted the instance to select
 */
function showExplanation(x, wanted) {
  const facts = [
    x.status,
    plural(x.events_taken, "event"),
    plural(x.hops, "hop"),
    x.host && `last at ${x.host}`,
    x.holders && `stored on ${x.holders.join(" and ")}`,
    x.rules_version && `rules version ${x.rules_version}`,
  ];
  fill(part("key-facts"), facts.filter(Boolean).join(" · "));
  const awaited = x.awaited.map((a) => a.text);
  if (awaited.length > 4) awaited.splice(3, Infinity, `It waits for ${count(awaited.length - 3)} more.`);
  showNotices([...x.gaps, ...(x.hints ?? []), ...awaited]);
  const stops = x.route.slice(-STOPS_SHOWN).map((stop) => stop.node);
  fill(part("route"), stops.length > 0 && `route ${x.route.length > STOPS_SHOWN ? "… → " : ""}${stops.join(" → ")}`);
  fill(part("event-detail"), "Select an event to see its attributes.");
  part("key-body").hidden = false;
  showFindings(x, x.findings.find((f) => instanceName(f) === wanted) ?? x.findings[0]);
}

/**
 * @param {Explanation} x
 * @param {Finding | undefined} selected
 */
function showFindings(x, selected) {
  const cards = new Map(
    x.findings.filter((f, i) => i < FINDINGS_SHOWN || f === selected).map((f) => [f, findingCard(f)]),
  );
  /** @param {Finding | undefined} finding */
  const select = (finding) => {
    for (const [f, card] of cards) card.ariaCurrent = String(f === finding);
    showWindow(x.events, (finding?.marks[0]?.event ?? 0) - Math.floor(WINDOW_EVENTS / 2), finding);
  };
  for (const [f, card] of cards) card.onclick = () => select(f);
  const hidden = x.findings.length - cards.size;
  fill(
    part("findings"),
    ...cards.values(),
    hidden > 0 && html("p", { class: "empty quiet" }, `rove explain --all shows ${count(hidden)} more.`),
    !selected && html("p", { class: "empty quiet" }, "No rule has been triggered or violated."),
  );
  select(selected);
  if (selected) cards.get(selected)?.scrollIntoView({ block: "nearest" });
}

/** @param {Finding} f */
function findingCard(f) {
  return html(
    "button",
    { class: "finding" },
    html("span", {}, badge(f.outcome), " ", html("b", {}, f.rule)),
    f.definition && html("code", { class: "more" }, f.definition),
    ...f.causes.map((cause) => html("span", { "data-cause": cause.kind }, cause.text)),
    f.message &&
      html(
        "span",
        { class: f.causes.length ? "quiet more" : "quiet" },
        f.causes.length > 0 && "The monitor said: ",
        f.message,
      ),
  );
}

/**
 * @param {GraphEvent[]} events
 * @param {number} from
 * @param {Finding | undefined} finding
 */
function showWindow(events, from, finding) {
  const last = events.length > WHOLE_EVENTS ? events.length - WINDOW_EVENTS : 0;
  const first = Math.max(0, Math.min(from, last));
  part("pager").hidden = last === 0;
  fill(
    part("page-range"),
    `events ${count(first + 1)} to ${count(first + WINDOW_EVENTS)} of ${count(events.length)}, and the marked ones`,
  );
  Object.assign(part("earlier"), {
    disabled: first === 0,
    onclick: () => showWindow(events, first - WINDOW_EVENTS, finding),
  });
  Object.assign(part("later"), {
    disabled: first === last,
    onclick: () => showWindow(events, first + WINDOW_EVENTS, finding),
  });
  const slider = byID("position", HTMLInputElement);
  Object.assign(slider, { max: last, value: first, oninput: () => showWindow(events, slider.valueAsNumber, finding) });
  drawDiagram(events, (place) => last === 0 || (place >= first && place < first + WINDOW_EVENTS), finding);
}
