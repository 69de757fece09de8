package causal

import (
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"strings"
)

// A summary marks many keys in little room. It is the clock of a key that no event has, whose name holds their digests,
// so every reader keeps it. Like Lossy, it holds for the keys that its token does not list.
const (
	summaryPrefix = "\x00marks "
	digestLength  = 5
)

// Digest stands for a key in a summary. It has 30 bits.
func Digest(entity, key string) string {
	sum := binary.LittleEndian.AppendUint32(nil, crc32.ChecksumIEEE([]byte(entity+"\x00"+key)))
	return base64.RawURLEncoding.EncodeToString(sum)[:digestLength]
}

// Summary returns the clock that marks the keys with these digests.
func Summary(digests []string) Clock {
	return Clock{Key: summaryPrefix + strings.Join(digests, ""), Latest: onlyLost}
}

func (c Clock) isSummary() bool { return c.Entity == "" && strings.HasPrefix(c.Key, summaryPrefix) }

// nameless returns the clocks with no entity, which sort first.
func (t Token) nameless() []Clock {
	if end := slices.IndexFunc(t.Clocks, func(c Clock) bool { return c.Entity != "" }); end >= 0 {
		return t.Clocks[:end]
	}
	return t.Clocks
}

// HasSummary reports whether the token has a summary.
func (t Token) HasSummary() bool { return slices.ContainsFunc(t.nameless(), Clock.isSummary) }

// withoutLongestSummary returns a copy of a token that has one, so that a short one keeps its place beside a long one.
func (t Token) withoutLongestSummary() Token {
	longest := -1
	for i, c := range t.nameless() {
		if c.isSummary() && (longest < 0 || len(c.Key) > len(t.Clocks[longest].Key)) {
			longest = i
		}
	}
	t.Clocks = slices.Delete(slices.Clone(t.Clocks), longest, longest+1)
	return t
}

// withoutCoveredSummaries deletes, in place, each summary with which a longer one begins. A process's summary only grows
// at its end, so a flow that hears many of them keeps one. The longer one sorts next.
func withoutCoveredSummaries(clocks []Clock) []Clock {
	for i := len(Token{Clocks: clocks}.nameless()) - 2; i >= 0; i-- {
		if next := clocks[i+1]; clocks[i].isSummary() && next.isSummary() && strings.HasPrefix(next.Key, clocks[i].Key) {
			clocks = slices.Delete(clocks, i, i+1)
		}
	}
	return clocks
}

func (t Token) summarizes(entity, key string) bool {
	if entity == "" || !t.HasSummary() {
		return false
	}
	digest := Digest(entity, key)
	return slices.ContainsFunc(t.nameless(), func(c Clock) bool {
		digests, ok := strings.CutPrefix(c.Key, summaryPrefix)
		for ; ok && len(digests) >= digestLength; digests = digests[digestLength:] {
			if digests[:digestLength] == digest {
				return true
			}
		}
		return false
	})
}
