/** A dollar sign within a name begins no string. An unbounded repeat could overflow the stack. */
const QUOTED =
  /\b[eE](?:'.*?(?<!\\)(?:\\\\)*'){1,100000}|'.*?'|".*?"|--[^\n]*|\/\*.*?\*\/|(?<![\w$\x80-\uffff])(\$(?!\d)[\w\x80-\uffff]*\$).*?\1/gs;
const BEGINS = /^(begin|start)\b/i;
const ENDS = /^(commit|end|rollback|abort)(\s+(work|transaction|and|no|chain))*$/i;
const PREPARES = /^prepare\s+transaction\b/i;
/** Matches a statement that writes no event. */
const INERT = /^($|(set|reset|show|lock|savepoint)\b)/i;

/** What a text of SQL does to its transaction. */
export interface SqlText {
  begins?: boolean;
  ends?: boolean;
  /** For a commit in two phases. */
  prepares?: boolean;
  hasSeveral: boolean;
  /** It leaves a transaction open that may have events, and has no ticket. */
  hides?: boolean;
  /** It may commit such a one. */
  loses?: boolean;
}

/** It is told whether the transaction before the text has a ticket. */
export function readSQL(sql: string, ticketed: boolean): SqlText {
  const statements = sql.replace(QUOTED, " ").split(";");
  const text: SqlText = { hasSeveral: statements.length > 1 };
  let [bare, open] = [false, true];
  for (const statement of statements.map((part) => part.trim())) {
    if (BEGINS.test(statement)) {
      [text.begins, bare, open] = [true, bare || !ticketed, true];
    } else if (ENDS.test(statement) || PREPARES.test(statement)) {
      text.prepares ||= PREPARES.test(statement);
      text.loses ||= !!text.hides;
      [text.ends, text.hides, bare, open] = [true, false, true, /\band\s+chain$/i.test(statement)];
    } else if (bare && !INERT.test(statement)) {
      text[open ? "hides" : "loses"] = true;
    }
  }
  return text;
}
