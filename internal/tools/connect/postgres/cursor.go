package postgres

import (
	"encoding/json"
	"fmt"
	"time"

	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/tools/connect/progress"
)

// cursor is what a slot's next reader must know. The cluster keeps it. A row's offset is the position of its commit.
//
// A slot is confirmed only up to the Offset of a cursor that the cluster has stored. So one that is further on has lost rows.
type cursor struct {
	progress.Cursor
	Database string `json:"database"`
	Timeline int32  `json:"timeline"`
	// Last is the last commit before the Offset, if there was one.
	Last landmark `json:"last,omitzero"`
	// Sent lies past every commit whose rows were sent, unless Open says that a reader may have sent more, which a standby may lack.
	Sent int64 `json:"sent,omitempty"`
	Open bool  `json:"open,omitempty"`
	// Publication is its name.
	Publication string `json:"publication"`
	coverage
	// SQLTexts says that a char(n) has no padding and a timestamp has a zone. It is false for good once release 13add524 has read the slot.
	SQLTexts bool `json:"sql_texts,omitempty"`
	// Seen has the kinds of events that rows have given, of the items that list no types.
	Seen []rulebook.Unnamed `json:"seen,omitempty"`
}

// landmark tells a commit from any other. Two logs that share one are alike up to it.
type landmark struct {
	At     int64 `json:"at"`
	Micros int64 `json:"micros"`
}

func (c *cursor) String() string {
	text, _ := json.Marshal(c) // numbers and strings can't fail
	return string(text)
}

// parseCursor returns nil for any other text.
func parseCursor(text string) *cursor {
	var c cursor
	if json.Unmarshal([]byte(text), &c) != nil || c.Database == "" {
		return nil
	}
	return &c
}

// found is the state of a slot that a reader has just taken.
type found struct {
	lineage
	sighting
	publication string
	mapping     uint64
	// blank says that no key can be older than the slot, and made that this process has made that.
	blank, made bool
}

const causeRestored = "the database has gone back, as after a restore"

// resume returns where to go on after a stored cursor, which may be nil, and the cause of a break, if there is one.
func resume(stored *cursor, f found) (c cursor, cause string, _ error) {
	if c.SQLTexts = true; stored != nil {
		c = *stored
	}
	fork, forked := f.forks[c.Timeline]
	if forked && !c.Open && c.Sent <= fork { // the old timeline's end had no rows that were read
		c.Offset, c.Timeline = min(c.Offset, fork), f.timeline
	}
	switch {
	case stored == nil && f.blank:
		c.Offset = f.confirmed
	case stored == nil:
		cause = "the tables have had rows before the first start, which are not read"
	case c.Database != f.database:
		cause = "the database is another than before"
	case c.Timeline != f.timeline:
		cause = "the server has a new timeline, which may lack rows that were read"
	case f.end < max(c.Offset, c.Sent):
		cause = causeRestored
	case f.made || f.confirmed > c.Offset:
		cause = "the slot was lost, or something else has advanced it"
	case c.Publication != f.publication: // which would give the rows that are read again other identities
		return c, "", fmt.Errorf("the slot is read with the publication %q: alter that one, or drop the slot", c.Publication)
	}
	if cause != "" {
		c.restart(f.sighting)
	} else if c.Mapping != f.mapping && (c.Sent > 0 || c.Open) {
		cause, c.Patchy = "its earlier rows were read under another mapping", f.end
		c.Break(c.Offset, f.at)
	}
	if c.Mapping != f.mapping {
		c.Seen = nil
	}
	if c.Open {
		c.Sent = f.end
	}
	if cause != "" || stored == nil {
		c.coverage = f.census.coverage
	}
	c.Database, c.Timeline, c.Publication, c.Mapping = f.database, f.timeline, f.publication, f.mapping
	return c, cause, nil
}

// restart notes a break after which no earlier position means anything, and goes on where the slot stands.
// The cluster may have events from any part of the log so far, so only a key that starts after its end is whole.
func (c *cursor) restart(now sighting) {
	c.Offset, c.Last, c.Sent, c.Breaks = now.confirmed, landmark{}, min(c.Sent, now.end), progress.Breaks{}
	c.Break(now.end, now.at)
}

// proof checks that the log before a cursor is the one that was read. A slot that is behind its cursor may only have lost
// its last confirmations in a crash, or else the disk was put back, and other commits have taken the place of those that were read.
type proof struct {
	// The last commit that the slot gives before until must be want.
	until      int64
	want, seen landmark
}

func (c *cursor) proofFrom(confirmed int64) *proof {
	if c.Last.At < confirmed {
		return &proof{until: c.Offset}
	}
	return &proof{until: c.Offset, want: c.Last}
}

func landmarkOf(at int64, committed time.Time) landmark { return landmark{at, committed.UnixMicro()} }
