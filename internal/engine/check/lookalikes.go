package check

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"unicode"

	"golang.org/x/text/unicode/norm"

	"rove.example/rove/internal/engine/rules"
)

// maxStrangers bounds the types that a run compares.
const maxStrangers = 1 << 16

// Lookalike is an event's type that no rule names, and that differs from one of theirs only in case, width, spaces or punctuation.
type Lookalike struct {
	Line                 int
	Entity, Type, InRule string
}

// lookalikes remembers, for all blocks, which type of its entity's rules each other type nearly equals, or "".
type lookalikes struct {
	inRule sync.Map // by stranger
	count  atomic.Int64
}

type stranger struct {
	entity *rules.Entity
	name   string
}

// notice adds an event's type to those found, if it is a new lookalike.
func (l *lookalikes) notice(found []Lookalike, line int, entity *rules.Entity, name string) []Lookalike {
	if typ := entity.Type(name); typ != nil && typ.Name == name {
		return found
	}
	inRule := l.resembled(entity, name)
	if inRule == "" || slices.ContainsFunc(found, func(f Lookalike) bool { return f.Type == name && f.Entity == entity.Name }) {
		return found
	}
	return append(found, Lookalike{line, entity.Name, strings.Clone(name), inRule})
}

func (l *lookalikes) resembled(entity *rules.Entity, name string) string {
	known, _ := l.inRule.Load(stranger{entity, name})
	inRule, compared := known.(string)
	if compared || l.count.Load() >= maxStrangers {
		return inRule
	}
	own := letters(name)
	if i := slices.IndexFunc(entity.Types, func(typ *rules.Type) bool { return own != "" && letters(typ.Name) == own }); i >= 0 {
		inRule = entity.Types[i].Name
	}
	l.count.Add(1)
	l.inRule.Store(stranger{entity, strings.Clone(name)}, inRule)
	return inRule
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
