package cold

import (
	"bytes"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/sstable"
)

// A seek in a file that has nothing of a space reads the next block all the same, and that may be a state of many
// megabytes. So each block's entry in its file's index says which spaces it has, and a scan passes over the others.
const (
	spacesProperty = "rove.spaces"
	// maxLabel is enough for the few small entries that may share a block with a large one.
	maxLabel   = 8 * prefixBytes
	blockBytes = 8 << 10
)

// labeller gives each block a label: the prefixes of its keys. An empty one says nothing.
type labeller struct{ label []byte }

func labelBlocks() pebble.BlockPropertyCollector { return new(labeller) }

func (l *labeller) AddPointKey(key sstable.InternalKey, _ []byte) error {
	if prefix := key.UserKey[:prefixBytes]; len(l.label) <= maxLabel && !bytes.HasSuffix(l.label, prefix) {
		l.label = append(l.label, prefix...)
	}
	return nil
}

func (l *labeller) FinishDataBlock(b []byte) ([]byte, error) {
	if len(l.label) <= maxLabel {
		b = append(b, l.label...)
	}
	l.label = l.label[:0]
	return b, nil
}

func (*labeller) Name() string                              { return spacesProperty }
func (*labeller) AddRangeKeys(sstable.Span) error           { return nil }
func (*labeller) AddPrevDataBlockToIndexBlock()             {}
func (*labeller) FinishIndexBlock(b []byte) ([]byte, error) { return b, nil }
func (*labeller) FinishTable(b []byte) ([]byte, error)      { return b, nil }
func (*labeller) SupportsSuffixReplacement() bool           { return false }

func (*labeller) AddCollectedWithSuffixReplacement(_, _, _ []byte) error {
	return errors.ErrUnsupported
}

// blocksWith selects the blocks that may have keys with this prefix.
type blocksWith []byte

func (blocksWith) Name() string { return spacesProperty }

func (prefix blocksWith) Intersects(label []byte) (bool, error) {
	for listed := range slices.Chunk(label, prefixBytes) {
		if bytes.Equal(listed, prefix) {
			return true, nil
		}
	}
	return len(label) == 0, nil
}

func (prefix blocksWith) SyntheticSuffixIntersects(label, _ []byte) (bool, error) {
	return prefix.Intersects(label)
}
