// Package rulebook defines what a cluster stores as one version of the rules: the files of all rule sets.
package rulebook

import (
	"bytes"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"rove.example/rove/internal/base/codec"
)

// Default is the set that a put means if it names none.
const Default = "default"

const (
	// MaxHistory is how many of a set's latest files are kept.
	MaxHistory = 20
	// Every node compiles all sets.
	maxSets, maxBytes = 1000, 16 << 20
	// mark begins an encoded book. No YAML does.
	mark = "\x02"
	// forward comes before the name of a set that was not last rolled back. No name has it.
	forward = ">"
	// signed comes before that of a set whose puts have authors, and a line with each follows.
	signed = "@"
)

// ErrFull refuses a book that is past the limits.
var ErrFull = fmt.Errorf("a cluster takes at most %d rule sets, of %d MiB together", maxSets, maxBytes>>20)

var validName = regexp.MustCompile(`^[a-z0-9][a-z0-9_.-]{0,62}$`)

// CheckName refuses what cannot name a set.
func CheckName(name string) error {
	if !validName.MatchString(name) {
		return fmt.Errorf(`%.70q cannot name a rule set: use up to 63 small letters, digits, "-", "_" and ".", and start with a letter or digit`, name)
	}
	return nil
}

// Book lists the sets by name.
type Book []Set

// Set is one rule set.
type Set struct {
	Name string
	// Text is the file as it was put, or empty if the set has been deleted.
	Text []byte
	// History begins with the put of Text.
	History   []Revision
	Amendment Amendment
}

// Revision is one put of a set.
type Revision struct {
	Version   uint64
	UnixMilli int64 // 0 if a release without sets stored it
	// By names the token, if the node had any.
	By string
	// Added, Changed and Removed count rules and entities.
	Added, Changed, Removed int
	ExistingKeys            bool
	// Rollback says that it undid an earlier put, and Forward that it did not. Only the newest of a set is stored as either.
	// A release up to 4e200e32 stores every set with neither.
	Rollback, Forward bool
}

// IsEncoded tells what Encode returns from a plain rules file.
func IsEncoded(stored []byte) bool { return bytes.HasPrefix(stored, []byte(mark)) }

// Decode reads a stored version, which it aliases. A plain file is the default set, with no history.
func Decode(stored []byte) (Book, error) {
	if len(stored) == 0 {
		return nil, nil
	}
	if !IsEncoded(stored) {
		return Book{{Name: Default, Text: stored}}, nil
	}
	r := codec.NewReader(stored[len(mark):])
	book := codec.ReadList(&r, func(r *codec.Reader) Set {
		s := Set{r.Text(), r.Bytes(), codec.ReadList(r, readRevision), Amendment{r.Uint(), r.Bytes(), codec.ReadList(r, (*codec.Reader).Text)}}
		if s.Latest().ExistingKeys {
			s.Amendment.Text = s.Text
		}
		return s
	})
	for r.Len() > 0 && r.Err() == nil {
		Book(book).readRemark(r.Text())
	}
	return book, r.Err()
}

// readRemark takes one of the texts with which a stored book ends. Releases pass over those that name no set.
func (b Book) readRemark(text string) {
	if text, isSigned := strings.CutPrefix(text, signed); isSigned {
		lines := strings.Split(text, "\n")
		history := b.Set(lines[0]).History
		for i := range min(len(history), len(lines)-1) {
			history[i].By = lines[i+1]
		}
		return
	}
	name, isForward := strings.CutPrefix(text, forward)
	if history := b.Set(name).History; len(history) > 0 {
		history[0].Rollback, history[0].Forward = !isForward, isForward
	}
}

func readRevision(r *codec.Reader) Revision {
	return Revision{r.Uint(), int64(r.Uint()), "", r.Below(maxBytes), r.Below(maxBytes), r.Below(maxBytes), r.Bool(), false, false}
}

// Encode returns what is stored. It ends with the authors, and the names of the sets whose last put is known to be a rollback or none, which releases up to 4e200e32 ignore.
func (b Book) Encode() []byte {
	stored := codec.AppendList([]byte(mark), b, func(out []byte, s Set) []byte {
		if s.Latest().ExistingKeys {
			s.Amendment.Text = nil
		}
		out = codec.AppendList(codec.Bytes(codec.Bytes(out, s.Name), s.Text), s.History, appendRevision)
		return codec.AppendList(codec.Bytes(codec.Uint(out, s.Amendment.Version), s.Amendment.Text), s.Amendment.Entities, codec.Bytes[string])
	})
	for _, s := range b {
		if s.Latest().Rollback {
			stored = codec.Bytes(stored, s.Name)
		} else if s.Latest().Forward {
			stored = codec.Bytes(stored, forward+s.Name)
		}
		var authors string
		for _, put := range s.History {
			authors += "\n" + put.By
		}
		if len(authors) > len(s.History) {
			stored = codec.Bytes(stored, signed+s.Name+authors)
		}
	}
	return stored
}

func appendRevision(b []byte, r Revision) []byte {
	b = codec.Uint(codec.Uint(b, r.Version), uint64(max(r.UnixMilli, 0)))
	return codec.Bool(codec.Uint(codec.Uint(codec.Uint(b, r.Added), r.Changed), r.Removed), r.ExistingKeys)
}

// Set returns the named set, which is empty if the book has none.
func (b Book) Set(name string) Set {
	if i := slices.IndexFunc(b, func(s Set) bool { return s.Name == name }); i >= 0 {
		return b[i]
	}
	return Set{Name: name}
}

// Latest is the put that gave the set its text, or zero if it has none.
func (s Set) Latest() Revision {
	if len(s.Text) == 0 || len(s.History) == 0 {
		return Revision{}
	}
	return s.History[0]
}

// With returns a book in which one set has a new text. entities lists those of its old text and its new one.
func (b Book) With(name string, text []byte, put Revision, entities []string) (Book, error) {
	history := append([]Revision{put}, b.Set(name).History...)
	amendment := b.Set(name).Amendment
	if put.ExistingKeys {
		amendment = Amendment{put.Version, text, entities}
	}
	// Deleted sets keep their history until their places are needed.
	next := slices.DeleteFunc(slices.Clone(b), func(s Set) bool { return s.Name == name || len(s.Text) == 0 && len(b) >= maxSets })
	next = append(next, Set{Name: name, Text: text, History: history[:min(len(history), MaxHistory)], Amendment: amendment})
	slices.SortFunc(next, func(a, b Set) int { return strings.Compare(a.Name, b.Name) })
	size := 0
	for _, s := range next {
		size += len(s.Text)
	}
	if len(next) > maxSets || size > maxBytes {
		return nil, ErrFull
	}
	return next, nil
}
