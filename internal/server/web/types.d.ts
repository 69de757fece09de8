// The parts of the HTTP interface's answers that the page reads. internal/server/httpapi/openapi.yaml describes them.

interface EventID {
  source: string;
  seq: number;
}

interface Resolution {
  as: string;
  note?: string;
  time: string;
}

interface Verdict {
  resolution?: Resolution;
  reopened?: Omit<Resolution, "as">;
  id: string;
  time?: string;
  rule: string;
  entity: string;
  key: string;
  trigger?: EventID;
  outcome: string;
  message: string;
  services?: string[];
  record?: Record<string, string | number | boolean>;
  shadow?: boolean;
}

interface Found {
  verdicts: Verdict[];
  more: boolean;
  next?: string;
  shards_missing: number;
}

interface Group extends Counts {
  minute?: string;
  entity?: string;
  rule?: string;
  shadow?: boolean;
  reason?: string;
  cause?: string;
  step?: string;
  link?: string;
  first?: string;
  last?: string;
}

interface Summary {
  groups: Group[];
  more: boolean;
  total: Counts;
  whole_since?: string;
  shards_missing: number;
}

interface Cluster {
  self: string;
  version: string;
  leader: string;
  nodes: { id: string; state: string; homes: number }[];
  shards: number;
  under_replicated: number;
  voters_behind: number;
  shards_unavailable: number;
  rules_unconfirmed?: string[];
  shards_marking?: number;
  retain_ms_of?: Record<string, number>;
  problem?: string;
}

interface Counts {
  satisfied: number;
  violated: number;
  inconclusive: number;
}

interface Stats {
  events_acked: number;
  resident: number;
  hops: number;
  hops_from: Record<string, number>;
  verdicts_published: number;
}

interface ClusterStats {
  read_at_ms: number;
  nodes: { id: string; stats?: Stats }[];
}

interface RuleCounts extends Counts {
  entity: string;
  rule: string;
  shadow?: boolean;
}

interface RuleStatus extends RuleCounts {
  set: string;
  kind: string;
  triggers: string[];
  judged: number;
  last_judged?: string;
  keys_not_covered?: number;
  unseen_types: string[];
  withdrawn?: boolean;
}

interface RulesStatus {
  version: number;
  rules: RuleStatus[];
  others: RuleCounts[];
  shards_missing: number;
}

interface GraphEvent extends EventID {
  run?: number;
  state: string;
  type?: string;
  follows: number[];
  attrs?: string;
  nodes?: string[];
  at?: string;
  conflict?: boolean;
}

interface Link {
  from: number;
  to: number;
}

interface Cause {
  kind: string;
  text: string;
  link?: Link;
  step?: string;
  before?: number;
  after?: number;
  within?: string;
}

interface Finding {
  rule: string;
  shadow?: boolean;
  annotations?: Record<string, string>;
  verdict_id?: string;
  resolution?: Resolution;
  definition?: string;
  trigger?: EventID;
  outcome: string;
  message?: string;
  causes: Cause[];
  marks: { event: number; role: string }[];
}

interface Explanation {
  entity: string;
  key: string;
  status: string;
  rules_version?: number;
  host?: string;
  holders?: string[];
  hops: number;
  events_taken: number;
  route: { node: string }[];
  gaps: string[];
  hints?: string[];
  events: GraphEvent[];
  awaited: { text: string }[];
  findings: Finding[];
}

// The page's own types.

/** What one node did in a second, between two readings of its counters. */
interface Rates {
  events: number;
  hops: number;
  verdicts: number;
  hopsFrom: [string, number][];
}

/** The bars of the chart, each of so many minutes. `start` is in milliseconds since 1970. */
interface Bars {
  start: number;
  minutes: number;
  length: number;
}

/** A row of counts, and the filters that a click on it sets. */
interface GroupRow {
  filter: Record<string, string | undefined>;
  name: string;
  note?: string | undefined;
}

interface Point {
  x: number;
  y: number;
}

interface MapNode extends Point {
  id: string;
  state: string;
  events: number;
  about: string;
}

interface MapLink {
  from: MapNode;
  to: MapNode;
  rate: number;
}
