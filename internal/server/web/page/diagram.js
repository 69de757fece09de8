// The space-time diagram: a line for each source, with causal order running to the right.

const LANE_HEIGHT = 42;
/** A lane has this much more where its source's name goes beneath it, as on a phone. */
const NAME_HEIGHT = 14;
const NAME_LETTERS = 48;
const LETTER_WIDTH = 7.3;
const HIDDEN_MARKS_NAMED = 4;

/** @typedef {Point & {event: GraphEvent}} Spot */

/** @param {GraphEvent} e */
const eventName = (e) => `${e.source}:${e.run ? `${e.seq - e.run + 1}..` : ""}${e.seq}`;

/**
 * @param {GraphEvent[]} events
 * @param {(place: number) => boolean} inWindow the events to draw, beside the marked ones
 * @param {Finding | undefined} finding
 */
function drawDiagram(events, inWindow, finding) {
  const box = part("diagram");
  // The events that a false assertion has read are at fault together.
  const together = finding?.outcome === "violated" && finding.causes.some((cause) => cause.kind === "assert");
  const roles = new Map(finding?.marks.map((mark) => [mark.event, together ? "offender" : mark.role]));
  /** @param {number} place */
  const shown = (place) => roles.has(place) || inWindow(place);
  const letters = Math.max(...events.filter((_, place) => shown(place)).map((e) => e.source.length), 7);
  const namesWidth = Math.ceil(28 + LETTER_WIDTH * Math.min(letters, NAME_LETTERS));
  const beside = namesWidth < box.clientWidth / 4;
  const [margin, laneHeight] = beside ? [namesWidth, LANE_HEIGHT] : [0, LANE_HEIGHT + NAME_HEIGHT];
  const { spots, lanes, gaps, absent, width, height } = layOut(
    events,
    shown,
    finding,
    box.clientWidth - margin,
    laneHeight,
  );
  const arrow = svg(
    "marker",
    {
      id: "arrow",
      viewBox: "0 0 8 8",
      refX: 7,
      refY: 4,
      markerWidth: 8,
      markerHeight: 8,
      markerUnits: "userSpaceOnUse",
      orient: "auto",
    },
    svg("path", { d: "M0 0L8 4L0 8z" }),
  );
  const sources = svg("svg", { class: "sources", width: Math.max(1, margin), height });
  const plot = svg("svg", { width, height, role: "group", "aria-label": "Events in causal order" }, arrow);
  for (const [source, y] of lanes) {
    sources.append(
      svg("text", { x: 16, y: y + (beside ? 4 : 22) }, shorten(source, NAME_LETTERS), svg("title", {}, source)),
    );
    plot.append(svg("line", { class: "lane", x1: 0, x2: width - 16, y1: y, y2: y }));
  }
  for (const to of spots.values()) {
    const before = to.event.follows.map((place) => spots.get(place));
    for (const from of before) if (from) plot.append(svg("path", { class: "edge", d: edgePath(from, to) }));
    if (before.includes(undefined))
      plot.append(svg("path", { class: "edge stub", d: `M${to.x - 38} ${to.y + 14}L${to.x - 10} ${to.y + 4}` }));
  }
  for (const gap of gaps) plot.append(gapMark(gap));
  for (const step of absent) plot.append(absentMark(step));
  for (const [place, spot] of spots) plot.append(eventDot(spot, roles.get(place) ?? "plain"));
  fill(box, sources, plot);
  const focus = spots.get(finding?.marks[0]?.event ?? 0);
  box.scrollTo((focus?.x ?? 0) - (box.clientWidth - margin) * 0.75, (focus?.y ?? 0) - box.clientHeight / 2);
  box.onscroll = onresize = showHiddenMarks;
  showHiddenMarks();
}

/** Offers a button for each mark that lies outside the visible part of the diagram. */
function showHiddenMarks() {
  const box = part("diagram");
  const view = box.getBoundingClientRect();
  const left = view.left + (box.firstElementChild?.clientWidth ?? 0);
  const hidden = [...box.querySelectorAll(".event:not(.plain), .mark")].filter((mark) => {
    const { x, y, width, height } = mark.getBoundingClientRect();
    return x + width / 2 < left || x + width / 2 > view.right || y + height / 2 < view.top || y + height > view.bottom;
  });
  const buttons = hidden.slice(0, HIDDEN_MARKS_NAMED).map((mark) => {
    const name = shorten(mark.querySelector("text")?.textContent ?? "", 30);
    const button = html("button", { class: mark.matches(".offender") ? "offender" : "" }, name);
    button.onclick = () => mark.scrollIntoView({ block: "nearest", inline: "center" });
    return button;
  });
  fill(part("hidden-marks"), quiet(`${plural(hidden.length, "mark")} out of view:`), ...buttons).hidden =
    !hidden.length;
}

/**
 * Gives each event a depth beyond all that it follows, and beyond the event that it should have followed.
 * @param {GraphEvent[]} events
 * @param {Link[]} missing
 */
function depthsOf(events, missing) {
  /** @type {number[]} */
  const depths = events.map(() => 0);
  const deepen = () =>
    events.forEach((e, place) => {
      for (const before of e.follows) depths[place] = Math.max(depths[place] ?? 0, (depths[before] ?? 0) + 1);
    });
  deepen();
  // A link that is placed later can push the start of an earlier one past its end.
  for (const { from, to } of missing.flatMap(() => missing)) {
    depths[to] = Math.max(depths[to] ?? 0, (depths[from] ?? 0) + 1);
    deepen();
  }
  return depths;
}

/**
 * Puts events in columns by depth, each as wide as its labels. A missing link or step gets a column and a lane of its own.
 * @param {GraphEvent[]} events
 * @param {(place: number) => boolean} shown
 * @param {Finding | undefined} finding
 * @param {number} room
 * @param {number} laneHeight
 */
function layOut(events, shown, finding, room, laneHeight) {
  // A reversed link is drawn the way that it really runs.
  const links = (finding?.causes ?? []).flatMap(({ link, kind }) => {
    if (!link) return [];
    return [
      kind === "wrong_order" ? { from: link.to, to: link.from, label: "wrong order" } : { ...link, label: "no link" },
    ];
  });
  const depths = depthsOf(events, links);
  /** @param {number | undefined} place */
  const justBefore = (place) => (depths[place ?? -1] ?? 0) - 0.5;
  // The causes list a chain's steps from the last to the first.
  const steps = (finding?.causes ?? []).flatMap(({ step, before, after, within }, i) => {
    const depth = after === undefined ? justBefore(before) - 0.25 : (depths[after] ?? 0) + 0.2;
    const label = `${shorten(step ?? "", NAME_LETTERS)} ${within ? `awaited within ${within}` : "never happened"}`;
    return step ? [{ label, awaited: !!within, depth: depth - i / 1000 }] : [];
  });

  /** @type {Map<number, number>} */
  const widths = new Map();
  /** @type {(depth: number, label: string) => void} */
  const reserve = (depth, label) =>
    void widths.set(depth, Math.max(widths.get(depth) ?? 56, label.length * LETTER_WIDTH + 14));
  events.forEach((e, place) => shown(place) && reserve(depths[place] ?? 0, eventLabel(e)));
  for (const { to, label } of links) reserve(justBefore(to), label);
  for (const { label, depth } of steps) reserve(depth, label);
  const slack = Math.max(0, Math.min(70, (room - 24 - sum(widths.values(), (w) => w)) / widths.size));
  /** @type {Map<number, number>} */
  const columns = new Map();
  let right = 8;
  for (const [depth, width] of [...widths].sort(([a], [b]) => a - b)) {
    columns.set(depth, right + (width + slack) / 2);
    right += width + slack;
  }

  const sources = [...new Set(events.filter((_, place) => shown(place)).map((e) => e.source))];
  /** @param {number} place */
  const laneOf = (place) => sources.indexOf(events[place]?.source ?? "");
  const linksAbove = Map.groupBy(links, (link) => Math.max(laneOf(link.from), laneOf(link.to)));
  /** @type {unknown[]} */
  const rows = [...sources.flatMap((source, lane) => [...(linksAbove.get(lane) ?? []), source]), ...steps];
  /** @param {unknown} row */
  const yOf = (row) => rows.indexOf(row) * laneHeight + 36;
  const lanes = new Map(sources.map((source) => [source, yOf(source)]));
  /** @type {Map<number, Spot>} */
  const spots = new Map();
  events.forEach((event, place) => {
    if (shown(place)) spots.set(place, { event, y: yOf(event.source), x: columns.get(depths[place] ?? 0) ?? 0 });
  });
  const gaps = links.flatMap((link) => {
    const [from, to, x] = [spots.get(link.from), spots.get(link.to), columns.get(justBefore(link.to)) ?? 0];
    return from && to ? [{ from, to, x, y: yOf(link), label: link.label }] : [];
  });
  const absent = steps.map((step) => ({ ...step, x: columns.get(step.depth) ?? 0, y: yOf(step) }));
  const [width, height] = [Math.floor(Math.max(room - 1, right + 16)), rows.length * laneHeight + 16];
  return { spots, lanes, gaps, absent, width, height };
}

/** @param {GraphEvent} e */
const eventLabel = (e) => shorten(e.type ?? e.state, NAME_LETTERS);

/** @param {Point} at */
const cross = ({ x, y }) => svg("path", { class: "cross", d: `M${x - 5} ${y - 5}l10 10m0 -10l-10 10` });

/**
 * A missing link is broken in the middle and has no arrowhead, so that nobody takes it for a real one.
 * @param {Point & {from: Point, to: Point, label: string}} gap
 */
function gapMark({ from, to, x, y, label }) {
  return svg(
    "g",
    { class: "mark offender" },
    svg("path", { class: "gap", d: `M${from.x} ${from.y}L${x - 14} ${y}M${x + 14} ${y}L${to.x} ${to.y}` }),
    cross({ x, y }),
    svg("text", { x, y: y - 12 }, label),
  );
}

/** @param {Point & {label: string, awaited: boolean}} absent */
function absentMark({ label, awaited, x, y }) {
  return svg(
    "g",
    { class: awaited ? "mark awaited" : "mark offender never" },
    svg("circle", { class: "gap", cx: x, cy: y, r: 11 }),
    !awaited && cross({ x, y }),
    svg("text", { x, y: y - 17 }, label),
  );
}

/** @type {(from: Point, to: Point) => string} */
function edgePath(from, to) {
  const [start, end] = [from.x + 7, to.x - 10];
  const pull = Math.max(30, Math.abs(end - start) / 2);
  return from.y === to.y
    ? `M${start} ${from.y}H${end}`
    : `M${start} ${from.y}C${start + pull} ${from.y} ${end - pull} ${to.y} ${end} ${to.y}`;
}

/**
 * @param {Spot} spot
 * @param {string} role
 */
function eventDot({ event, x, y }, role) {
  const about = [
    `${event.type ?? "event"} ${eventName(event)}`,
    event.state,
    event.conflict && "arrived again with other content",
    event.nodes && `arrived at ${event.nodes.join(", ")}`,
    event.at && new Date(event.at).toLocaleString(),
    event.attrs,
  ]
    .filter(Boolean)
    .join(" · ");
  const dot = svg(
    "g",
    {
      class: `event ${event.state} ${role}`,
      transform: `translate(${x} ${y})`,
      tabindex: 0,
      "data-name": `event ${eventName(event)}`,
      "aria-label": visible(about),
    },
    svg("circle", { class: "halo", r: 12 }),
    svg("circle", { class: "dot", r: role === "plain" ? 5 : 6.5 }),
    svg("text", { y: -15 }, eventLabel(event)),
    svg("title", {}, about),
  );
  const detail = part("event-detail");
  dot.onclick = dot.onfocus = () => (fill(detail, html("code", {}, about)).dataset["event"] = eventName(event));
  if (detail.dataset["event"] === eventName(event)) fill(detail, html("code", {}, about));
  return dot;
}
