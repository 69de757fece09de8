/** A dollar sign within a name begins no string. An unbounded repeat could overflow the stack. */
const QUOTED =
  /\b[eE](?:'.*?(?<!\\)(?:\\\\)*'){1,100000}|'.*?'|".*?"|--[^\r\n]*|\/\*|(?<![\w$\x80-\uffff])(\$(?!\d)[\w\x80-\uffff]*\$).*?\1/gs;
const COMMENT_EDGE = /\/\*|\*\//g;
/** Matches a function's body that has no quotes, and whose last statement is an END. */
const BODY = /\bbegin\s+atomic\b(?:.*?;)??\s*end\b/gis;
const BEGINS = /^(begin|start)\b/i;
const ENDS = /^(commit|end|rollback|abort)(\s+(work|transaction|and|no|chain))*$/i;
const PREPARES = /^prepare\s+transaction\b/i;
/** Matches a statement that writes no event. */
const INERT = /^($|(set|reset|show|lock|savepoint)\b)/i;

/** What a text of SQL does to its transaction. */
export interface SqlText {
  begins?: boolean;
  ends?: boolean;
  /** For a commit in two phases, or its end may be within a string. */
  prepares?: boolean;
  hasSeveral: boolean;
  /** It leaves a transaction open that may have events, and has no ticket. */
  hides?: boolean;
  /** It may commit such a one. */
  loses?: boolean;
}

/** Finds the end of a block comment, which may hold others, from just after its start. */
function endOfComment(sql: string, from: number): number {
  COMMENT_EDGE.lastIndex = from;
  for (let depth = 1; depth > 0;) {
    const edge = COMMENT_EDGE.exec(sql);
    if (!edge) return sql.length;
    depth += edge[0] === "/*" ? 1 : -1;
  }
  return COMMENT_EDGE.lastIndex;
}

/**
 * Gives a space for each string, quoted name and comment. It keeps a backslash before a plain string's last quote,
 * since only the server knows whether that string ends there.
 */
function unquoted(sql: string): string {
  let [bare, from] = ["", 0];
  for (;;) {
    QUOTED.lastIndex = from;
    const found = QUOTED.exec(sql);
    if (!found) return bare + sql.slice(from);
    bare += sql.slice(from, found.index) + (found[0].startsWith("'") && found[0].endsWith("\\'") ? "\\ " : " ");
    from = found[0] === "/*" ? endOfComment(sql, QUOTED.lastIndex) : QUOTED.lastIndex;
  }
}

/** It is told whether the transaction before the text has a ticket. */
export function readSQL(sql: string, ticketed: boolean): SqlText {
  const statements = unquoted(sql).replace(BODY, " ").split(";");
  const text: SqlText = { hasSeveral: statements.length > 1 };
  let [bare, open, unsure] = [false, true, false];
  for (const statement of statements.map((part) => part.trim())) {
    unsure ||= statement.includes("\\");
    if (BEGINS.test(statement)) {
      [text.begins, bare, open] = [true, bare || !ticketed, true];
    } else if (ENDS.test(statement) || PREPARES.test(statement)) {
      text.prepares ||= unsure || PREPARES.test(statement);
      text.loses ||= !!text.hides;
      [text.ends, text.hides, bare, open] = [true, false, true, /\band\s+chain$/i.test(statement)];
    } else if (bare && !INERT.test(statement)) {
      text[open ? "hides" : "loses"] = true;
    }
  }
  return text;
}
