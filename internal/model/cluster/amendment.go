package cluster

import (
	"slices"
	"strings"

	"rove.example/rove/internal/model/rulebook"
)

// Amendment names the last version that an entity's existing keys must take: a put for them, or a change of its connectors.
type Amendment struct {
	Entity  string `proto:"1"`
	Version uint64 `proto:"2"`
}

func (s *Settings) findAmendment(entity string) (int, bool) {
	return slices.BinarySearchFunc(s.Amendments, entity, func(a Amendment, name string) int { return strings.Compare(a.Entity, name) })
}

// AmendedIn returns that version, or 0.
func (s *Settings) AmendedIn(entity string) uint64 {
	if i, found := s.findAmendment(entity); found {
		return s.Amendments[i].Version
	}
	return 0
}

// DueEdition returns the edition that a monitor's rules become with the puts for existing keys.
func (s *Settings) DueEdition(entity string, rules uint64) uint64 {
	if latest := s.AmendedIn(entity); latest > rulebook.Latest(rules) {
		return rulebook.Edition(rulebook.Base(rules), latest)
	}
	return rules
}

// noteAmendment is for a draft whose newest version has just been put.
func (v *View) noteAmendment(stored []byte) {
	book, _ := rulebook.Decode(stored) // which has no amendment if it can't be read
	for _, set := range book {
		if set.Amendment.Version == uint64(len(v.Rules)) {
			v.amend(set.Amendment.Entities)
		}
	}
}

// amend has the existing keys of some entities take a draft's newest version.
func (v *View) amend(entities []string) {
	v.Amendments = slices.Clone(v.Amendments)
	for _, entity := range entities {
		i, found := v.findAmendment(entity)
		if !found {
			v.Amendments = slices.Insert(v.Amendments, i, Amendment{Entity: entity})
		}
		v.Amendments[i].Version = uint64(len(v.Rules))
	}
}

func (v *View) editionText(edition uint64) ([]byte, error) {
	base, err := v.RuleBook(rulebook.Base(edition))
	if err != nil {
		return nil, err
	}
	latest, err := v.RuleBook(rulebook.Latest(edition))
	return base.Amended(rulebook.Base(edition), latest).Encode(), err
}
