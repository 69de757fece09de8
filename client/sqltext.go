package client

import (
	"regexp"
	"strings"
)

// wrappedMark tells the database that a text's events have a flow, so that those with no ticket are unsure.
const wrappedMark = "\n/*rove*/"

const leadingSQL = `(?is)^(?:\s|--[^\r\n]*|/\*.*?\*/)*`

var (
	// quotedSQL has a group for a dollar quote's first tag, and for a name with a dollar sign, which begins no string. Of a block comment it has only the start.
	quotedSQL = regexp.MustCompile(`(?s)\b[eE]'(?:[^'\\]|\\.|'')*'|'.*?'|".*?"|--[^\r\n]*|/\*|` +
		`(\$(?:[A-Za-z_[:^ascii:]][\w[:^ascii:]]*)?\$)|([\w[:^ascii:]]\$[\w$[:^ascii:]]*)`)
	// bodySQL matches a function's body that has no quotes, and whose last statement is an END.
	bodySQL = regexp.MustCompile(`(?is)\bbegin\s+atomic\b(?:.*?;)??\s*end\b`)
	// controlSQL has a group for a statement that begins a transaction, and for one that prepares it. Any other match ends it.
	controlSQL = regexp.MustCompile(leadingSQL + `(?:(begin|start)\b|(prepare\s+transaction)\b|` +
		`(?:commit|end|rollback|abort)(?:\s+(?:work|transaction|and|no|chain))*\s*(?:$|--|/\*))`)
	chainSQL = regexp.MustCompile(`(?i)\band\s+chain\b`)
	// inertSQL matches a statement that writes no event.
	inertSQL = regexp.MustCompile(leadingSQL + `(?:$|(?:set|reset|show|lock|savepoint)\b)`)
)

// sqlText is what a text of SQL does to its transaction.
type sqlText struct {
	begins, ends bool
	prepares     bool // for a commit in two phases, or its end may be within a string
	hides        bool // it leaves a transaction open that may have events, and has no ticket
	loses        bool // it may commit such a one
}

// readSQL is told whether the transaction before the text has a ticket.
func readSQL(query string, ticketed bool) (text sqlText) {
	if query = strings.TrimRight(query, "; \t\r\n"); strings.Contains(query, ";") || strings.Contains(query, "/*") || strings.Contains(query, "--") {
		query = bodySQL.ReplaceAllLiteralString(unquotedSQL(query), " ")
	}
	bare, open, unsure := false, true, false
	for statement := range strings.SplitSeq(query, ";") {
		switch match := controlSQL.FindStringSubmatch(statement); {
		case match == nil:
			unsure = unsure || strings.Contains(statement, `\`)
			if bare && !inertSQL.MatchString(statement) {
				text.hides, text.loses = open, text.loses || !open
			}
		case match[1] != "":
			text.begins, bare, open = true, bare || !ticketed, true
		default:
			text.ends, text.prepares, text.loses = true, text.prepares || unsure || match[2] != "", text.loses || text.hides
			text.hides, bare, open = false, true, chainSQL.MatchString(statement)
		}
	}
	return text
}

// unquotedSQL gives a space for each string, quoted name and comment.
// It keeps a backslash before a plain string's last quote, since only the server knows whether that string ends there.
func unquotedSQL(query string) string {
	var bare strings.Builder
	for {
		at := quotedSQL.FindStringSubmatchIndex(query)
		if at == nil {
			return bare.String() + query
		}
		before, found, rest := query[:at[0]], query[at[0]:at[1]], query[at[1]:]
		switch isTag, isName := at[2] >= 0, at[4] >= 0; {
		case isTag:
			_, rest, _ = strings.Cut(rest, found)
		case isName:
			before += found
		case found == "/*":
			rest = afterComment(rest)
		case found[0] == '\'' && strings.HasSuffix(found, `\'`):
			before += `\`
		}
		bare.WriteString(before + " ")
		query = rest
	}
}

// afterComment takes what follows the start of a block comment, which may hold others.
func afterComment(rest string) string {
	for depth := 1; depth > 0 && rest != ""; {
		switch {
		case strings.HasPrefix(rest, "/*"):
			depth, rest = depth+1, rest[2:]
		case strings.HasPrefix(rest, "*/"):
			depth, rest = depth-1, rest[2:]
		default:
			rest = rest[1:]
		}
	}
	return rest
}
