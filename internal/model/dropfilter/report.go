package dropfilter

import (
	"bytes"
	"cmp"
	"fmt"
	"strconv"
	"time"

	"rove.example/rove/internal/base/codec"
)

// Form says where the keys of a filter in force are. Its numbers are stored.
type Form uint8

// The forms.
const (
	Split     Form = iota // each shard has its own parts
	Kept                  // one shard keeps a Whole, and every shard names it
	KeptFirst             // the same for a Whole of FirstSize
)

// Period is what an operator knows as one filter: all reports of an entity that came in about the same time.
// Only those are merged, so that later drops don't keep earlier ones alive.
type Period struct {
	Entity string        // "" for any
	Latest time.Duration // a cluster time that none of its reports came after
}

// ID names the period to an operator.
func (p Period) ID() string {
	return fmt.Sprintf("%08x", MarkOf(p.Entity, strconv.FormatInt(int64(p.Latest), 10)).fingerprint())
}

// Compare orders periods by entity, and then by time.
func (p Period) Compare(other Period) int {
	return cmp.Or(cmp.Compare(p.Entity, other.Entity), cmp.Compare(p.Latest, other.Latest))
}

// Covers reports whether the period may have keys of an entity.
func (p Period) Covers(entity string) bool { return p.Entity == entity || p.Entity == "" }

// Name tells a shard's filters apart.
type Name struct {
	Period
	Form Form
	// Origin tells a kept filter from one with the same period that its keeper has lost, or no longer adds to.
	Origin uint64
}

// Append encodes the name. None is a prefix of another.
func (n Name) Append(b []byte) []byte {
	return codec.Uint(append(codec.Uint(codec.Bytes(b, n.Entity), n.Latest), byte(n.Form)), n.Origin)
}

// ReadName does not alias its input.
func ReadName(r *codec.Reader) Name {
	return Name{Period{r.Text(), time.Duration(r.Uint())}, Form(r.Below(int(KeptFirst) + 1)), r.Uint()}
}

// Terms is what a filter says besides its keys. Each of them only rises.
type Terms struct {
	// Wait is how long a deadline could have kept a monitor that began with a report.
	Wait time.Duration
	// Revision is how many changes a kept filter must have had, for it to have all keys that were acknowledged.
	Revision uint64
	All      bool // it claims every key of its entity
}

// Max returns the higher of each.
func (t Terms) Max(other Terms) Terms {
	return Terms{max(t.Wait, other.Wait), max(t.Revision, other.Revision), t.All || other.All}
}

// Append encodes the terms.
func (t Terms) Append(b []byte) []byte {
	return codec.Bool(codec.Uint(codec.Uint(b, t.Wait), t.Revision), t.All)
}

// ReadTerms reads what Append wrote.
func ReadTerms(r *codec.Reader) Terms { return Terms{time.Duration(r.Uint()), r.Uint(), r.Bool()} }

// Report adds to a filter. It is what a client sends, what a node passes on to a shard, and what the shard logs.
type Report struct {
	Name
	Terms
	Parts Filter
	Whole Whole
}

// SplitReport is the report of a Filter.
func SplitReport(entity string, f Filter) Report {
	return Report{Name: Name{Period: Period{Entity: entity}}, Parts: f}
}

// WholeReport is the report of a valid Whole.
func WholeReport(entity string, f Whole) Report {
	r := SplitReport(entity, nil)
	switch {
	case f.IsEverything():
		r.All = true
	case len(f) == FirstSize:
		r.Form, r.Whole = KeptFirst, f
	default:
		r.Form, r.Whole = Kept, f
	}
	return r
}

// Bytes is about the size of the report.
func (r *Report) Bytes() int { return len(r.Entity) + len(r.Parts) + len(r.Whole) + 32 }

// Add takes in a report with the same name, which has a Whole only if this one has.
func (r *Report) Add(other *Report) {
	r.Terms, r.Parts, r.Whole = r.Max(other.Terms), r.Parts.Union(other.Parts), r.Whole.Union(other.Whole)
}

// Append encodes the report.
func (r *Report) Append(b []byte) []byte {
	return codec.Bytes(codec.Bytes(r.Terms.Append(r.Name.Append(b)), r.Parts), r.Whole)
}

// ReadReport does not alias its input.
func ReadReport(in *codec.Reader) Report {
	r := Report{ReadName(in), ReadTerms(in), bytes.Clone(in.Bytes()), bytes.Clone(in.Bytes())}
	if len(r.Parts) > 0 && !r.Parts.Valid() || len(r.Whole) > 0 && (!r.Whole.Valid() || WholeReport("", r.Whole).Form != r.Form) {
		in.Fail()
	}
	return r
}
