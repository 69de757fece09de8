package kafka

import (
	"encoding/json"
	"slices"

	"github.com/cespare/xxhash/v2"
	"github.com/twmb/franz-go/pkg/kgo"

	"rove.example/rove/internal/base/codec"
)

// cursor is what a partition's next reader must know. The cluster keeps it, and the group's offset has a copy as its metadata.
type cursor struct {
	// Offset is the one before which the cluster has acknowledged every event.
	Offset int64 `json:"offset"`
	// Ahead has a later such offset for each entity whose events have passed another's, which may wait for rules for any length of time.
	// It names them as Source.entities does, so an offset holds under any mapping that has the same items for its entity.
	Ahead map[string]int64 `json:"ahead,omitempty"`
	shape
	// Mapping is the digest of the one that the latest records were read under. Release 4e200e32 noted none.
	Mapping uint64 `json:"mapping,omitempty"`
	// Landmarks are some of the records that were read, ever fewer with their age. The last is the furthest of all.
	Landmarks []landmark `json:"landmarks,omitempty"`

	// BrokeAt is the Unix time at which a break was last found: a place where any key may have had records that gave no event.
	// For as long as keys live, only those that are seen to start after it have a sure past.
	BrokeAt int64 `json:"broke_at,omitempty"`
	// HealedAt is the end of the log at a time when all keys from before that break had ended, once that is known.
	HealedAt *int64 `json:"healed_at,omitempty"`
	// GrewAt is the Unix time at which more partitions were last found.
	GrewAt int64 `json:"grew_at,omitempty"`
	// Rewritten is the end of the log when it was found to have lost records. Their place is unknown, but lies before it.
	Rewritten int64 `json:"rewritten,omitempty"`
	// Patchy is the end of the log when a reader last began that may send what an earlier one left out.
	// The events that the cluster has by then never come to follow those, so no start before it makes a key whole.
	Patchy int64 `json:"patchy,omitempty"`

	// Cluster is the one that has acknowledged the events, and Kept says that it stores cursors.
	Cluster string `json:"cluster,omitempty"`
	Kept    bool   `json:"kept,omitempty"`
}

func (c *cursor) String() string {
	text, _ := json.Marshal(c) // numbers and strings can't fail
	return string(text)
}

// maxMetadata is the most that brokers take with an offset, unless they are told otherwise.
const maxMetadata = 4096

// metadata returns the copy for the brokers. One that lacks Ahead only causes repeats.
func (c *cursor) metadata() string {
	if text := c.String(); len(text) <= maxMetadata {
		return text
	}
	short := *c
	short.Ahead = nil
	return short.String()
}

// parseCursor returns nil for any other text.
func parseCursor(text string) *cursor {
	var c cursor
	if json.Unmarshal([]byte(text), &c) != nil || c.Partitions == 0 {
		return nil
	}
	return &c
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
