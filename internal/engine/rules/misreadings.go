package rules

import (
	"regexp"
	"slices"
	"strings"

	"github.com/goccy/go-yaml/lexer"
	"github.com/goccy/go-yaml/token"
)

var (
	innerTab      = regexp.MustCompile(`\S *\t[ \t]*\S`)
	innerComment  = regexp.MustCompile(`\s#`)
	leadingQuote  = regexp.MustCompile(`\n[ \t]*('')+\s`)
	unquotedTypes = []token.Type{
		token.StringType, token.BoolType, token.NullType, token.FloatType, token.InfinityType, token.NanType,
		token.IntegerType, token.BinaryIntegerType, token.OctetIntegerType, token.HexIntegerType,
	}
)

// CheckValues refuses YAML that has a value which would not be read as it is written. Its error is of type Errors.
func CheckValues(text []byte) error {
	if mistakes := misreadings(lexer.Tokenize(string(text))); len(mistakes) > 0 {
		return mistakes
	}
	return nil
}

// misreadings lists the values that the lexer gets wrong. It deletes a tab inside an unquoted one, and keeps a comment as text
// once one of its lines has started with "-". In single quotes, it takes the spaces after a line's leading quotes for indentation.
func misreadings(tokens token.Tokens) (mistakes Errors) {
	var previous token.Type
	for _, t := range tokens {
		at, inBlock := placeOf(t), previous == token.LiteralType || previous == token.FoldedType
		add := func(message, hint string) {
			mistakes = append(mistakes, Error{Line: at.line, Column: at.column, Message: message, Hint: hint})
		}
		switch {
		case t.Type == token.CommentType:
			continue
		case t.Type == token.SingleQuoteType && leadingQuote.MatchString(strings.TrimSpace(t.Origin)):
			add("a value in single quotes has a line that starts with '' and a space or the line's end", "break the line at another place")
		case inBlock || !slices.Contains(unquotedTypes, t.Type):
		case innerTab.MatchString(t.Origin):
			add("a value without quotes has a tab in it", "type a space, or put the whole value in single quotes")
		case innerComment.MatchString(t.Value):
			add("a value of several lines has a comment in it", `put the comment above the field, or the value in single quotes if it holds " #"`)
		}
		previous = t.Type
	}
	return mistakes
}
