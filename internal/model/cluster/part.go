package cluster

import (
	"fmt"
	"strconv"
	"strings"
)

// Part is one of several equal shares of the shards, and so of the keys. The zero value is all of them.
type Part struct {
	Index int // from 0
	Of    int
}

// Count is how many parts there are.
func (p Part) Count() int { return max(1, p.Of) }

// Has reports whether a shard is in the part.
func (p Part) Has(shard int) bool { return shard%p.Count() == p.Index }

// String is the part as users write it, counting from 1.
func (p Part) String() string { return fmt.Sprintf("%d/%d", p.Index+1, p.Count()) }

// MarshalText is String.
func (p Part) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// UnmarshalText undoes String.
func (p *Part) UnmarshalText(text []byte) error {
	number, count, _ := strings.Cut(string(text), "/")
	i, numberErr := strconv.Atoi(number)
	n, countErr := strconv.Atoi(count)
	if numberErr != nil || countErr != nil || i < 1 || i > n {
		return fmt.Errorf("must be I/N with I from 1 to N, not %.40q", text)
	}
	*p = Part{i - 1, n}
	return nil
}
