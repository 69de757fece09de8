// The chart of outcomes over time. A drag across it, or a click on a bar, chooses that time.

const CHART = { height: 150, top: 8, bottom: 22, left: 52, right: 16 };
const BAR_MINUTES = [1, 2, 5, 10, 15, 30, 60, 180, 360, 720, 1440, 10080, 43200];
const MOST_BARS = 150;
const FEWEST_BARS = 30;
/** The least distance between two times on the axis. */
const TICK_WIDTH = 130;
/** A narrow chart has room for this many. */
const FEWEST_TICKS = 4;
/** @type {(keyof Counts)[]} from the bottom up */
const OUTCOMES = ["violated", "inconclusive", "satisfied"];

/**
 * Divides a range into bars.
 * @type {(from: number, to: number) => Bars}
 */
function barsOver(from, to) {
  const minutes = BAR_MINUTES.find((m) => m * MINUTE_MS * MOST_BARS >= to - from) ?? 43200;
  const width = minutes * MINUTE_MS;
  const end = Math.ceil(to / width);
  const start = Math.max(Math.floor(from / width), end - MOST_BARS - 1);
  return { minutes, start: start * width, length: Math.max(1, end - start) };
}

class Chart {
  /** @type {Bars | undefined} */
  bars;
  /** @type {Group[]} */
  groups = [];
  /** Verdicts before this time may have expired. */
  wholeSince = NaN;
  /** @type {{bars: Bars, first: number} | undefined} */
  drag;
  box = part("chart");

  constructor() {
    this.box.onpointerdown = (event) => {
      if (!this.bars || event.button !== 0) return;
      this.drag = { bars: this.bars, first: this.barAt(this.bars, event) };
      this.box.setPointerCapture(event.pointerId);
      this.dragTo(event);
    };
    this.box.onpointermove = (event) => this.dragTo(event);
    this.box.onpointerup = (event) => {
      const [since, until] = this.dragTo(event);
      if (since) location.hash = filterLink({ since, until });
    };
    this.box.onlostpointercapture = () => {
      this.drag = undefined;
      this.draw();
    };
    new ResizeObserver(() => this.draw()).observe(this.box);
  }

  /** @param {Bars} bars */
  barWidth(bars) {
    return Math.max(1, this.box.clientWidth - CHART.left - CHART.right) / bars.length;
  }

  /** @type {(bars: Bars, event: PointerEvent) => number} */
  barAt(bars, event) {
    const x = event.clientX - this.box.getBoundingClientRect().left - CHART.left;
    return Math.max(0, Math.min(bars.length - 1, Math.floor(x / this.barWidth(bars))));
  }

  /**
   * Shades the bars that a drag covers, and returns their start and end.
   * @param {PointerEvent} event
   */
  dragTo(event) {
    if (!this.drag) return [];
    const { bars, first } = this.drag;
    const [at, width] = [this.barAt(bars, event), this.barWidth(bars)];
    const [from, to] = [Math.min(first, at), Math.max(first, at) + 1];
    withAttributes(byID("brush", SVGElement), { x: CHART.left + from * width, width: (to - from) * width });
    return [from, to].map((bar) => new Date(timeOfBar(bars, bar)).toISOString());
  }

  /** @type {(bars: Bars | undefined, groups: Group[], wholeSince?: number) => void} */
  show(bars, groups, wholeSince = NaN) {
    [this.bars, this.groups, this.wholeSince] = [bars, groups, wholeSince];
    this.draw();
  }

  draw() {
    const { bars, box } = this;
    if (this.drag) return;
    if (!bars) return void fill(box);
    const counts = new Map(this.groups.map((g) => [Date.parse(g.minute ?? ""), g]));
    const times = Array.from({ length: bars.length }, (_, i) => timeOfBar(bars, i));
    const most = Math.max(1, ...times.map((time) => totalOf(counts.get(time))));
    const [width, base] = [this.barWidth(bars), CHART.height - CHART.bottom];
    const dated = new Date(bars.start).toDateString() !== new Date().toDateString(); // such labels are twice as wide
    const tickWidth = Math.min(TICK_WIDTH, Math.max(dated ? 100 : 60, (width * bars.length) / FEWEST_TICKS));
    const tickEvery = BAR_MINUTES.find((m) => (m / bars.minutes) * width >= tickWidth && m % bars.minutes === 0);
    const columns = times.map((time, i) => {
      const x = CHART.left + i * width;
      const ticked = tickEvery ? (time / MINUTE_MS) % tickEvery === 0 : i === 0;
      return svg(
        "g",
        { class: "column" },
        ...chartBar(time, counts.get(time), time < this.wholeSince, { x, width, scale: (base - CHART.top) / most }),
        ticked && svg("line", { x1: x, x2: x, y1: base, y2: base + 14 }),
        ticked && x < box.clientWidth - 70 && svg("text", { x: x + 4, y: base + 15 }, minuteOrDate(time)),
      );
    });
    /** @type {(n: number, y: number) => SVGElement[]} */
    const level = (n, y) => [
      svg("line", { x1: CHART.left, x2: box.clientWidth - CHART.right, y1: y, y2: y }),
      svg("text", { class: "level", x: CHART.left - 6, y: y + 4 }, n.toLocaleString("en", { notation: "compact" })),
    ];
    const brush = svg("rect", { id: "brush", y: 0, height: base, width: 0 });
    const about = { width: box.clientWidth, height: CHART.height, role: "img", "aria-label": "Verdicts over time" };
    refill(box, svg("svg", about, ...level(0, base), ...level(most, CHART.top), ...columns, brush));
  }
}

/** @type {(bars: Bars, bar: number) => number} */
const timeOfBar = (bars, bar) => bars.start + bar * bars.minutes * MINUTE_MS;

/** @param {Counts | undefined} counts */
const totalOf = (counts) => sum(OUTCOMES, (outcome) => counts?.[outcome] ?? 0);

/**
 * A single verdict shows, however many the other bars have.
 * @param {number} time
 * @param {Counts | undefined} counts
 * @param {boolean} expired
 * @param {{x: number, width: number, scale: number}} place
 */
function chartBar(time, counts, expired, { x, width, scale }) {
  let y = CHART.height - CHART.bottom;
  const parts = OUTCOMES.flatMap((outcome) => (counts?.[outcome] ? [{ outcome, n: counts[outcome] }] : []));
  const about = parts.map(({ outcome, n }) => `${count(n)} ${outcome}`).join(", ") || "none";
  return [
    svg("title", {}, `${minuteOrDate(time)}: ${about}${expired ? " kept, and others may have expired" : ""}`),
    svg("rect", { class: expired ? "slot expired" : "slot", x, width, y: 0, height: y }),
    ...parts.map(({ outcome, n }) => {
      const height = Math.max(2, n * scale);
      return svg("rect", { class: outcome, x, width: width * 0.88, y: (y -= height), height });
    }),
  ];
}
