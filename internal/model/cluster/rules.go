package cluster

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"rove.example/rove/internal/model/rulebook"
)

// A version of the rules is kept until its room is needed and no monitor has it. A monitor may live for ever under the one
// that it was born with. Once they add up, a version is stored packed: compressed, with
// an earlier version as the dictionary, which leaves little more than what changed.
const (
	// packedMark begins a packed version. No YAML does.
	packedMark = "\x00"
	// freedMark is all that remains of a freed version. It is no YAML either.
	freedMark = "\x01"
	// packAbove is the size of all versions beyond which new ones are packed.
	packAbove = 256 << 10
	// Past freeAbove, a put first frees the versions that no monitor has.
	freeAbove = 8 << 20
	// MaxStoredRules bounds the versions that every node has in its memory. Only small changes may take them past half of that.
	MaxStoredRules = 512 << 20
	// smallChange is by how much such a version may differ from the newest, so that a mistake can still be mended.
	smallChange = 16 << 10
)

// ErrRulesFull reports that the cluster can take no more versions of the rules.
var ErrRulesFull = errors.New("the cluster has no room for another version of the rules")

// baseOf is the version against which one is packed, or 0. It lacks the lowest bit,
// so unpacking takes one step for each bit, and most bases are recent.
func baseOf(version uint64) uint64 { return version & (version - 1) }

// RulesText returns a version or an edition, which rulebook.Decode reads. That of version 0, or of a freed one, is empty.
func (v *View) RulesText(version uint64) ([]byte, error) {
	if version == 0 || v.RulesFreed(version) {
		return nil, nil
	}
	if version != rulebook.Latest(version) {
		return v.editionText(version)
	}
	stored, packed := strings.CutPrefix(v.Rules[version-1], packedMark)
	if !packed {
		return []byte(stored), nil
	}
	base, err := v.RulesText(baseOf(version))
	if err != nil {
		return nil, err
	}
	text, err := unpack([]byte(stored), base)
	if err != nil {
		return nil, fmt.Errorf("unpacking version %d of the rules: %w", version, err)
	}
	return text, nil
}

// RuleBook returns the rule sets of a version, or none if the view lacks it.
func (v *View) RuleBook(version uint64) (rulebook.Book, error) {
	if version > uint64(len(v.Rules)) {
		return nil, nil
	}
	stored, err := v.RulesText(version)
	if err != nil {
		return nil, err
	}
	book, err := rulebook.Decode(stored)
	if len(book) > 0 && !rulebook.IsEncoded(stored) { // so every version until then was a put of its one set
		for ; version > 0 && len(book[0].History) < rulebook.MaxHistory; version-- {
			if !v.RulesFreed(version) {
				book[0].History = append(book[0].History, rulebook.Revision{Version: version})
			}
		}
	}
	return book, err
}

// AddRules makes text the newest rules of a draft, unless it is already.
func (v *View) AddRules(text []byte) {
	if v.isNewest(text) {
		return
	}
	v.appendRules(text)
	v.noteAmendment(text)
}

func (v *View) appendRules(text []byte) {
	stored := string(text)
	if v.rulesBytes() > packAbove {
		if packed, err := v.pack(text, baseOf(uint64(len(v.Rules))+1)); err == nil { // otherwise it only takes more room
			stored = packedMark + string(packed)
		}
	}
	v.Rules = append(v.Rules, stored)
}

// DoubtRules is for a draft that may lack the last versions of the rules. It takes no events until each set is confirmed.
func (v *View) DoubtRules(tag uint64, now time.Duration) {
	book, _ := v.RuleBook(uint64(len(v.Rules))) // they have been read before
	v.Unconfirmed, v.RulesTag, v.RulesDoubtedAt = nil, tag, now
	if v.Format >= SeventhFormat {
		v.SetsAwaitedUntil = now + SetsAwaitedFor
	}
	for _, set := range book {
		if len(set.Text) > 0 {
			v.Unconfirmed = append(v.Unconfirmed, set.Name)
		}
	}
}

// CanDoubtRules reports whether every node would heed that doubt, and could end it as the leader. The release before skips its fields.
func (v *View) CanDoubtRules() bool { return v.CommonFormat() >= SixthFormat }

// ConfirmRules ends that doubt about one set of a draft, or with "" about all.
func (s *Settings) ConfirmRules(set string) {
	s.Unconfirmed = slices.DeleteFunc(slices.Clone(s.Unconfirmed), func(name string) bool { return set == "" || name == set })
	if len(s.Unconfirmed) == 0 {
		s.Unconfirmed = nil
	}
	if set == "" {
		s.SetsAwaitedUntil = 0
	}
}

// StopMarking notes an operator's word that the loss is behind. That ends the wait for lost sets too, unless the rules have yet to be put.
// A sender with a waiting event answers no roll, so the doubt of the keys that are no longer marked would never settle.
func (s *Settings) StopMarking(now time.Duration) {
	if s.MarkingStoppedAt = now; !s.AwaitsConfirmation() {
		s.SetsAwaitedUntil = 0
	}
}

// SetsAwaitedFor is how long an operator has for the next put after a restore.
const SetsAwaitedFor = 10 * time.Minute

// AwaitsSets reports whether an entity that has no rules may have had some before a loss. Its events must then wait, and not be refused for good.
func (s *Settings) AwaitsSets() bool { return s.SetsAwaitedUntil != 0 }

// TimeSets keeps that wait going in a draft while the operator is busy with the rules, and ends it in time.
func (s *Settings) TimeSets(busy bool, now time.Duration) {
	switch {
	case !s.AwaitsSets():
	case busy:
		s.SetsAwaitedUntil = now + SetsAwaitedFor
	case now >= s.SetsAwaitedUntil && !s.AwaitsConfirmation():
		s.SetsAwaitedUntil = 0
	}
}

// AwaitsConfirmation reports whether events are refused, since some rules may be older than those that have judged them before.
func (s *Settings) AwaitsConfirmation() bool { return len(s.Unconfirmed) > 0 }

// ShortOfRoom reports whether unused versions should be freed before text is stored.
func (v *View) ShortOfRoom(text []byte) bool {
	return v.rulesBytes() >= freeAbove && !v.isNewest(text)
}

// RoomForRules returns ErrRulesFull if text would be a new version, and one too many.
func (v *View) RoomForRules(text []byte) error {
	all := v.rulesBytes()
	if all < MaxStoredRules/2 || v.isNewest(text) {
		return nil
	}
	if change, err := v.pack(text, uint64(len(v.Rules))); err == nil && len(change) <= smallChange && all < MaxStoredRules {
		return nil
	}
	return fmt.Errorf("%w: the versions that monitors still use take %d MiB. The newest stays in force", ErrRulesFull, all>>20)
}

// RulesFreed reports whether a version is gone, since no monitor had it or an earlier release skipped it after a loss.
func (v *View) RulesFreed(version uint64) bool {
	if latest := rulebook.Latest(version); latest != version {
		return v.RulesFreed(latest) || v.RulesFreed(rulebook.Base(version))
	}
	return version != 0 && version <= uint64(len(v.Rules)) && v.Rules[version-1] == freedMark
}

// UnusedRules lists the versions before the newest that are neither used, nor freed, nor in the history of a set, nor for existing keys to take.
func (v *View) UnusedRules(used func(version uint64) bool) (unused []uint64) {
	stored, unpacking := v.RulesText(uint64(len(v.Rules)))
	book, err := rulebook.Decode(stored)
	if unpacking != nil || err != nil {
		return nil
	}
	needed := map[uint64]bool{}
	for _, a := range v.Amendments {
		needed[a.Version] = true
	}
	for _, set := range book {
		for _, put := range set.History {
			needed[put.Version] = true
		}
	}
	for version := uint64(1); version < uint64(len(v.Rules)); version++ {
		if !used(version) && !needed[version] && !v.RulesFreed(version) {
			unused = append(unused, version)
		}
	}
	return unused
}

// FreeRules frees a draft's unused versions, but for those against which one that stays is packed.
func (v *View) FreeRules(unused []uint64) {
	newest := uint64(len(v.Rules))
	free := make([]bool, newest+1)
	for _, version := range unused {
		if version < newest {
			free[version] = true
		}
	}
	var freed []uint64
	for version := newest; version > 0; version-- { // a base comes before its dependents
		if free[version] {
			freed = append(freed, version)
		} else if strings.HasPrefix(v.Rules[version-1], packedMark) {
			free[baseOf(version)] = false
		}
	}
	v.EraseRules(freed)
}

// EraseRules frees exactly these versions of a draft.
func (v *View) EraseRules(versions []uint64) {
	if len(versions) > 0 {
		v.Rules = slices.Clone(v.Rules)
	}
	for _, version := range versions {
		if version != 0 && version < uint64(len(v.Rules)) {
			v.Rules[version-1] = freedMark
		}
	}
}

// isNewest reports whether storing a text would change nothing. After a withdrawal, a plain file would bring the rule back.
func (v *View) isNewest(text []byte) bool {
	newest, err := v.RulesText(uint64(len(v.Rules)))
	return len(v.Rules) > 0 && err == nil && string(newest) == string(text) && (rulebook.IsEncoded(text) || !v.AnyWithdrawn(uint64(len(v.Rules))))
}

func (v *View) rulesBytes() (all int) {
	for _, stored := range v.Rules {
		all += len(stored)
	}
	return all
}
