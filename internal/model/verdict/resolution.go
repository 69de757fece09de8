package verdict

import (
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/event"
)

// Late is what the cluster resolves an overdue verdict as, once its answer has come.
const Late = "late"

// MaxNoteBytes bounds a note.
const MaxNoteBytes = 500

// ways are what a person may resolve a verdict as.
var ways = []string{"fixed", "accepted", "false-alarm"}

// Resolution says that a verdict has been dealt with. It is stored beside the verdict, and is no part of it.
// One with no As is a reopening: a new cause has undone the resolution of a "*" verdict, and Note says which. Format 7 added those.
type Resolution struct {
	As, Note  string
	UnixMilli int64         // by its home's clock
	At        time.Duration // cluster time
	// Revision orders those of one verdict. That of Late is 0, so it never replaces a person's.
	Revision uint64
}

// Check refuses what a person may not store.
func (r *Resolution) Check() error {
	switch {
	case !slices.Contains(ways, r.As):
		return fmt.Errorf("a verdict can't be resolved as %.40q: use one of %s", r.As, strings.Join(ways, ", "))
	case len(r.Note) > MaxNoteBytes:
		return fmt.Errorf("the note has %d bytes, and may have %d", len(r.Note), MaxNoteBytes)
	case !utf8.ValidString(r.Note):
		return fmt.Errorf("the note %.40q is not UTF-8", r.Note)
	}
	return nil
}

// Says reports whether two resolutions have the same words.
func (r *Resolution) Says(other *Resolution) bool { return r.As == other.As && r.Note == other.Note }

// PackedResolution is an encoded Resolution, or "" for none.
type PackedResolution string

// Pack encodes the resolution.
func (r *Resolution) Pack() PackedResolution {
	return PackedResolution(codec.Bytes(codec.Bytes(codec.Uint(codec.Uint(codec.Uint(nil, r.Revision), r.At), r.UnixMilli), r.As), r.Note))
}

// Unpack decodes a resolution, whose strings alias p.
func (p PackedResolution) Unpack() Resolution {
	r := codec.NewReader(codec.Unview(string(p)))
	return Resolution{Revision: r.Uint(), At: time.Duration(r.Uint()), UnixMilli: int64(r.Uint()), As: r.View(), Note: r.View()}
}

// Then returns what a verdict has after a further resolution. The highest revision counts, and a repeat keeps the time of the first.
func (p PackedResolution) Then(next PackedResolution) PackedResolution {
	switch was, is := p.Unpack(), next.Unpack(); {
	case next == "", p != "" && is.Revision <= was.Revision:
		return p
	case was.Says(&is):
		was.Revision = is.Revision
		return was.Pack()
	}
	return next
}

func (p PackedResolution) appendJSON(b []byte) []byte {
	r := p.Unpack()
	if b = append(b, '{'); r.As != "" {
		b = append(event.AppendString(append(b, `"as":`...), r.As), ',')
	}
	if r.Note != "" {
		b = append(event.AppendString(append(b, `"note":`...), r.Note), ',')
	}
	return append(AppendTime(append(b, `"time":"`...), r.UnixMilli), `"}`...)
}

// MarshalJSON gives what users see of the resolution.
func (p PackedResolution) MarshalJSON() ([]byte, error) { return p.appendJSON(nil), nil }

// UnmarshalJSON reads that.
func (p *PackedResolution) UnmarshalJSON(data []byte) error {
	var in *struct {
		As, Note string
		Time     time.Time
	}
	err := json.Unmarshal(data, &in)
	if in != nil {
		*p = (&Resolution{As: in.As, Note: in.Note, UnixMilli: in.Time.UnixMilli()}).Pack()
	}
	return err
}

// Open reports whether the verdict is neither satisfied nor resolved.
func (v *Verdict) Open() bool { return v.Outcome != Satisfied && !v.Resolved() }

// Resolved reports whether the verdict has a resolution that stands.
func (v *Verdict) Resolved() bool { return v.Resolution != "" && v.Resolution.Unpack().As != "" }

// Reopened reports whether it has had one that a new cause has undone.
func (v *Verdict) Reopened() bool { return v.Resolution != "" && !v.Resolved() }

// Standing returns the resolution that stands, or "".
func (v *Verdict) Standing() PackedResolution {
	if v.Reopened() {
		return ""
	}
	return v.Resolution
}

// Bare returns the part of a verdict that never changes.
func (v Verdict) Bare() Verdict {
	v.Resolution = ""
	return v
}

// ParseID undoes Verdict.ID.
func ParseID(text string) (id [16]byte, err error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(id) {
		return id, fmt.Errorf("%.80q is not the id of a verdict, which has 32 hex digits", text)
	}
	return [16]byte(decoded), nil
}
