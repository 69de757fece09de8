package cluster

import (
	"errors"
	"fmt"
	"strings"

	"github.com/klauspost/compress/zstd"
)

// Every version of the rules is kept, since a monitor may live for ever under the one
// that it was born with. Once they add up, a version is stored packed: compressed, with
// an earlier version as the dictionary, which leaves little more than what changed.
const (
	// packedMark begins a packed version. No YAML does.
	packedMark = "\x00"
	// packAbove is the size of all versions beyond which new ones are packed.
	packAbove = 256 << 10
	// maxPackedRules keeps a save of the view quick. maxStoredRules, which also counts
	// the versions that are not packed, keeps the view within one frame.
	maxPackedRules = 8 << 20
	maxStoredRules = 48 << 20
)

// ErrRulesFull reports that the cluster can take no more versions of the rules.
var ErrRulesFull = errors.New("the cluster has no room for another version of the rules")

// baseOf is the version against which one is packed, or 0. It lacks the lowest bit,
// so unpacking takes one step for each bit, and most bases are recent.
func baseOf(version uint64) uint64 { return version & (version - 1) }

// RulesText returns the rules file of a version. That of version 0 is empty.
func (v *View) RulesText(version uint64) ([]byte, error) {
	if version == 0 {
		return nil, nil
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

// AddRules makes text the newest rules of a draft, unless it is already.
func (v *View) AddRules(text []byte) {
	if v.isNewest(text) {
		return
	}
	v.appendRules(text)
}

func (v *View) appendRules(text []byte) {
	stored := string(text)
	if all, _ := v.rulesBytes(); all > packAbove {
		if packed, err := v.pack(text); err == nil { // otherwise it only takes more room
			stored = packedMark + string(packed)
		}
	}
	v.Rules = append(v.Rules, stored)
}

// RoomForRules returns ErrRulesFull if text would be a new version, and one too many.
func (v *View) RoomForRules(text []byte) error {
	all, packed := v.rulesBytes()
	if all < maxStoredRules && packed < maxPackedRules || v.isNewest(text) {
		return nil
	}
	return fmt.Errorf("%w: it keeps all %d, and they take %d MiB. The newest stays in force", ErrRulesFull, len(v.Rules), all>>20)
}

// isNewest reports whether storing a text would change nothing. After a withdrawal, it would bring the rule back.
func (v *View) isNewest(text []byte) bool {
	newest, err := v.RulesText(uint64(len(v.Rules)))
	return len(v.Rules) > 0 && err == nil && string(newest) == string(text) && !v.AnyWithdrawn(uint64(len(v.Rules)))
}

func (v *View) rulesBytes() (all, packed int) {
	for _, stored := range v.Rules {
		all += len(stored)
		if strings.HasPrefix(stored, packedMark) {
			packed += len(stored)
		}
	}
	return all, packed
}

// pack compresses the text of the next version.
func (v *View) pack(text []byte) ([]byte, error) {
	base, err := v.RulesText(baseOf(uint64(len(v.Rules)) + 1))
	if err != nil {
		return nil, err
	}
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderDictRaw(0, base), zstd.WithEncoderConcurrency(1), zstd.WithLowerEncoderMem(true))
	if err != nil {
		return nil, err
	}
	return encoder.EncodeAll(text, nil), encoder.Close()
}

func unpack(packed, base []byte) ([]byte, error) {
	decoder, err := zstd.NewReader(nil, zstd.WithDecoderDictRaw(0, base), zstd.WithDecoderConcurrency(1))
	if err != nil {
		return nil, err
	}
	defer decoder.Close()
	return decoder.DecodeAll(packed, nil)
}
