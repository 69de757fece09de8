// Package archive keeps a cluster's events, verdicts and changes of the rules in files, and judges them again.
//
// The archiver follows each node's trace log. Its invariant is that every event which the cluster stored before the
// archive's "through" is in the files, or arrived within one of the gaps that they list. See journal/keeping-an-archive.md.
package archive

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"regexp"
	"time"

	"rove.example/rove/internal/model/cluster"
)

const (
	format = 1
	// stemLayout begins the names of an hour's files. It has the second, since an hour begins anew after damage.
	stemLayout = "2006-01-02T15-04-05Z"
)

// fileName matches an hour's stem, with its part, and then its summary or one of its streams.
var fileName = regexp.MustCompile(`^(\d{4}-\d\d-\d\dT\d\d-\d\d-\d\dZ\.(\d+of\d+))\.(json|[a-z-]+\.jsonl(\.gz)?)$`)

// stream is one of an hour's files of JSON lines.
type stream string

const (
	events   stream = "events"
	repeats  stream = "repeats" // earlier arrivals of events that had been written already, and unanswered tries
	verdicts stream = "verdicts"
	changes  stream = "rules"
	inForce  stream = "in-force" // the rules at the hour's start, and after each change
)

var streams = []stream{events, repeats, verdicts, changes, inForce}

// hour is the summary of one hour's files. Whatever it does not count is not part of the archive.
type hour struct {
	Format int          `json:"format"`
	Family uint64       `json:"cluster,string"`
	Part   cluster.Part `json:"part"`
	Entity string       `json:"entity,omitempty"`
	// ID is drawn for a part's first hour.
	ID uint64 `json:"id,string"`
	// Start and Previous name this hour and the one before.
	Start    time.Time `json:"start"`
	Previous time.Time `json:"previous,omitzero"`
	// Its events arrived between these times.
	Earliest time.Time `json:"earliest,omitzero"`
	Latest   time.Time `json:"latest,omitzero"`
	// Through is how far it and the earlier hours account for all events.
	Through  time.Time          `json:"through,omitzero"`
	Gaps     []Gap              `json:"gaps"`
	Breaks   []logBreak         `json:"breaks,omitempty"`
	Clock    []stretch          `json:"clock,omitempty"`
	Punctual []wallSpan         `json:"punctual,omitempty"`
	Files    map[stream]*extent `json:"files"`
	Timeouts cluster.Timeouts   `json:"timeouts"`
	// Retentions has the longest that the hour's rosters have shown.
	Retentions retentions `json:"retentions,omitempty"`
	// Marks counts the verdicts that a backtest needs.
	Marks  int64  `json:"marks"`
	Resume resume `json:"resume"`

	stem string // the path of its files, without their ends
}

// extent is how much of a file counts.
type extent struct {
	Lines int64 `json:"lines"`
	Bytes int64 `json:"bytes"`
	// Trailer is the last 8 of those bytes.
	Trailer string `json:"trailer"`
	// Splits are offsets at which a gzip member begins, so that several cores can read the file.
	Splits []int64 `json:"splits,omitempty"`
}

// Gap is a time in which an archive may have missed something. With no From, it reaches back to the cluster's founding.
type Gap struct {
	Dropped stream    `json:"dropped"` // events or verdicts
	From    time.Time `json:"from,omitzero"`
	To      time.Time `json:"to"`
	Cause   string    `json:"cause"`
}

func (g Gap) String() string {
	if g.From.IsZero() {
		return fmt.Sprintf("%s from before %s may be missing: %s", g.Dropped, g.To.UTC().Format(timeLayout), g.Cause)
	}
	return fmt.Sprintf("%s from %s to %s may be missing: %s", g.Dropped, g.From.UTC().Format(timeLayout), g.To.UTC().Format(timeLayout), g.Cause)
}

// addGap reports whether the gap is new, and does not just prolong another.
func (h *hour) addGap(g Gap) bool {
	for i := range h.Gaps {
		if old := &h.Gaps[i]; old.Dropped == g.Dropped && old.Cause == g.Cause && !g.From.After(old.To) && !g.From.Before(old.From) {
			old.To = later(old.To, g.To)
			return false
		}
	}
	h.Gaps = append(h.Gaps, g)
	return true
}

func partName(p cluster.Part) string { return fmt.Sprintf("%dof%d", p.Index+1, p.Count()) }

func (h *hour) path(s stream) string { return h.stem + "." + string(s) + ".jsonl.gz" }

func readHour(stem string) (*hour, error) {
	text, err := os.ReadFile(stem + ".json")
	if err != nil {
		return nil, err
	}
	h := &hour{stem: stem}
	switch err := json.Unmarshal(bytes.TrimPrefix(text, []byte("\ufeff")), h); {
	case h.Format > format:
		return nil, fmt.Errorf("%s.json has format %d, which a newer release wrote", stem, h.Format)
	case err != nil:
		return nil, fmt.Errorf("%s.json is damaged (%w): %s", stem, err, moveAside)
	case h.Format < 1 || h.Start.IsZero() || h.Files == nil || h.Part.Of == 0:
		return nil, fmt.Errorf("%s.json is not the summary of an hour: %s", stem, moveAside)
	}
	for s, x := range h.Files {
		if x == nil {
			delete(h.Files, s)
		}
	}
	return h, nil
}

const moveAside = "move that hour's files out of the directory, and its time counts as a gap"

func later(a, b time.Time) time.Time {
	if a.Before(b) {
		return b
	}
	return a
}

func earlier(a, b time.Time) time.Time {
	if a.Before(b) {
		return a
	}
	return b
}
