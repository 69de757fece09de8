package state

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/model/cluster"
)

// A whole state, as it is saved and sent, names its rules by hash. Only the change that adds a version carries its text.
// So a voter has a text on its disk with the entry that names it, and no node takes a state before it has all its texts.

const (
	// pageVersions is how many hashes of versions a page lists. A page is a text too, and a whole state lists the pages.
	pageVersions = 128
	// attachedBytes of texts go with a whole state that is sent, which spares most clusters' nodes the asking.
	attachedBytes = 64 << 10
)

// Hash is the SHA-256 of a text.
type Hash string

const hashBytes = sha256.Size

// HashOf returns a text's.
func HashOf(text string) Hash {
	sum := sha256.Sum256(codec.Unview(text))
	return Hash(sum[:])
}

// LackError reports that a whole state names texts which the node has yet to fetch.
type LackError struct{ Hashes []Hash }

func (e *LackError) Error() string {
	return fmt.Sprintf("%d texts of the rules are missing", len(e.Hashes))
}

// Texts is what a node has by hash: the texts of its state, and those that it has fetched for a newer one.
type Texts struct {
	rules    []string
	versions []Hash // of the rules
	pages    []Hash
	named    map[Hash]string
	order    []Hash // of those, the pages first, and then the newest

	fetched      map[Hash]string
	fetchedBytes int
}

// Add keeps a text until the node's rules change.
func (t *Texts) Add(text string) Hash {
	if t.fetched == nil || t.fetchedBytes > 2*cluster.MaxStoredRules {
		t.fetched, t.fetchedBytes = map[Hash]string{}, 0
	}
	hash := HashOf(text)
	if _, found := t.Get(hash); !found {
		t.fetched[hash], t.fetchedBytes = text, t.fetchedBytes+len(text)
	}
	return hash
}

// Get returns the text with a hash.
func (t *Texts) Get(hash Hash) (text string, found bool) {
	if text, found = t.named[hash]; !found {
		text, found = t.fetched[hash]
	}
	return text, found
}

// Of takes up the texts of the node's state, and lists their hashes. The list is never changed.
func (t *Texts) Of(s *State) []Hash {
	if slices.Equal(t.rules, s.Rules) {
		return t.order
	}
	next := Texts{rules: s.Rules, named: map[Hash]string{}}
	name := func(hash Hash, text string) {
		if _, found := next.named[hash]; !found {
			next.named[hash], next.order = text, append(next.order, hash)
		}
	}
	for i, text := range s.Rules {
		if i < len(t.rules) && t.rules[i] == text {
			next.versions = append(next.versions, t.versions[i])
		} else {
			next.versions = append(next.versions, HashOf(text))
		}
	}
	for hashes := range slices.Chunk(next.versions, pageVersions) {
		var page strings.Builder
		for _, hash := range hashes {
			page.WriteString(string(hash))
		}
		next.pages = append(next.pages, HashOf(page.String()))
		name(next.pages[len(next.pages)-1], page.String())
	}
	for i, hash := range slices.Backward(next.versions) {
		name(hash, s.Rules[i])
	}
	*t = next
	return t.order
}

// Whole encodes the node's state as a change from nothing. One that is to be sent gets a few texts attached.
func (t *Texts) Whole(s *State, attach bool) Change {
	d, room := delta(&State{}, s), attachedBytes
	hashes := t.Of(s)
	d.NewRules, d.RulePages = nil, t.pages
	for i := 0; attach && i < len(hashes); i++ {
		text := t.named[hashes[i]]
		if room -= len(text); room < 0 {
			break
		}
		d.Texts = append(d.Texts, text)
	}
	return d.Encode()
}

// Apply is that of the node's state, for a change that may name texts. It may fail with a *LackError.
func (t *Texts) Apply(s *State, c Change) (*State, error) {
	d, err := protostruct.Read[Delta](c)
	if err == nil && len(d.RulePages) > 0 {
		t.Of(s)
		for _, text := range d.Texts {
			t.Add(text)
		}
		d.NewRules, err = t.resolve(d.RulePages)
		d.RulePages = nil
	}
	if err != nil {
		return nil, err
	}
	return s.apply(&d)
}

func (t *Texts) resolve(pages []Hash) (rules []string, _ error) {
	var lack LackError
	get := func(hash Hash) string {
		text, found := t.Get(hash)
		if !found {
			lack.Hashes = append(lack.Hashes, hash)
		}
		return text
	}
	for _, hash := range pages {
		page := get(hash)
		if len(page)%hashBytes != 0 || len(page) > pageVersions*hashBytes {
			return nil, codec.ErrMalformed
		}
		for ; page != ""; page = page[hashBytes:] {
			rules = append(rules, get(Hash(page[:hashBytes])))
		}
	}
	if len(lack.Hashes) > 0 {
		slices.Sort(lack.Hashes)
		lack.Hashes = slices.Compact(lack.Hashes)
		return nil, &lack
	}
	return rules, nil
}
