package kafka

import (
	"encoding/json"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kgo"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/tools/connect/progress"
)

// cursor is what a partition's next reader must know. The cluster keeps it.
type cursor struct {
	progress.Cursor
	shape
	// Landmarks are some of the records that were read, ever fewer with their age. The last is the furthest of all.
	Landmarks []landmark `json:"landmarks,omitempty"`
	// OpenIn is set while a reader may send records past the landmarks. It is a leader's epoch in which the log had all that were sent.
	OpenIn *int32 `json:"open_in,omitempty"`
	// GrewAt is the Unix time at which more partitions were last found, or could not be ruled out.
	GrewAt int64 `json:"grew_at,omitempty"`
	// LostAt is that of the last break that may have cost a key a record. The topic's age and its growth only cost keys their order or their start.
	LostAt int64 `json:"lost_at,omitempty"`
	// Rewritten is the end of the log when it was found to have lost records. Their place is unknown, but lies before it.
	Rewritten int64 `json:"rewritten,omitempty"`
}

func (c *cursor) String() string {
	text, _ := json.Marshal(c) // numbers and strings can't fail
	return string(text)
}

// metadata goes with the group's offset, and shows that a connector has set that.
func (c *cursor) metadata() string {
	return (&cursor{Cursor: progress.Cursor{Offset: c.Offset}, shape: c.shape}).String()
}

// parseCursor returns nil for any other text.
func parseCursor(text string) *cursor {
	var c cursor
	if json.Unmarshal([]byte(text), &c) != nil || c.Partitions == 0 {
		return nil
	}
	return &c
}

// cursorOf returns nil unless a text is a cursor in this topic.
func (s shape) cursorOf(text string) *progress.Cursor {
	if c := parseCursor(text); c != nil && c.Topic == s.Topic {
		return &c.Cursor
	}
	return nil
}

// landmark tells a record from any other. Two logs that share a record are alike up to it.
type landmark struct {
	Offset int64  `json:"at"`
	Sum    uint64 `json:"sum"`
}

func landmarkOf(r *kgo.Record) landmark {
	var parts []byte
	for _, part := range [...]uint64{uint64(r.Timestamp.UnixMilli()), uint64(r.LeaderEpoch), xxhash.Sum64(r.Key), xxhash.Sum64(r.Value)} {
		parts = codec.Fixed64(parts, part)
	}
	return landmark{r.Offset, xxhash.Sum64(parts)}
}

const maxLandmarks = 6

// reached returns the offset after the furthest landmark.
func (c *cursor) reached() int64 {
	if len(c.Landmarks) == 0 {
		return 0
	}
	return c.Landmarks[len(c.Landmarks)-1].Offset + 1
}

// pass notes a record that was read. To make room, it drops the landmark whose neighbours are closest for their age.
func (c *cursor) pass(r *kgo.Record) {
	if r.Offset < c.reached() {
		return
	}
	if c.Landmarks = append(c.Landmarks, landmarkOf(r)); len(c.Landmarks) <= maxLandmarks {
		return
	}
	gap := func(i int) float64 {
		return float64(c.Landmarks[i+1].Offset-c.Landmarks[i-1].Offset) / float64(r.Offset-c.Landmarks[i-1].Offset)
	}
	least := 1
	for i := 2; i < maxLandmarks; i++ {
		if gap(i) < gap(least) {
			least = i
		}
	}
	c.Landmarks = slices.Delete(c.Landmarks, least, least+1)
}
