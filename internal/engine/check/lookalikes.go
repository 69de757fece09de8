package check

import (
	"strings"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"rove.example/rove/internal/engine/rules"
)

// maxStrangers bounds the types that one block remembers to have compared.
const maxStrangers = 4096

// Lookalike is an event's type that no rule names, and that differs from one of theirs only in case, width, spaces or punctuation.
type Lookalike struct {
	Line                 int
	Entity, Type, InRule string
}

// lookalikes finds them in a block.
type lookalikes struct {
	found    []Lookalike
	compared map[string]*rules.Entity
}

func (l *lookalikes) notice(line int, entity *rules.Entity, name string) {
	if typ := entity.Type(name); typ != nil && typ.Name == name || l.compared[name] == entity || len(l.compared) >= maxStrangers {
		return
	}
	if l.compared == nil {
		l.compared = map[string]*rules.Entity{}
	}
	name = strings.Clone(name)
	l.compared[name] = entity
	own := letters(name)
	for _, typ := range entity.Types {
		if own != "" && letters(typ.Name) == own {
			l.found = append(l.found, Lookalike{line, entity.Name, name, typ.Name})
			return
		}
	}
}

// letters keeps a name's letters and digits, in one form each.
func letters(name string) string {
	return strings.Map(func(r rune) rune {
		if unicode.IsLetter(r) || unicode.IsDigit(r) {
			return unicode.ToLower(r)
		}
		return -1
	}, norm.NFKC.String(name))
}
