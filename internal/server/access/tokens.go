// Package access holds a node's secrets, and takes up new ones from their files while it runs.
package access

import (
	"context"
	"crypto/sha256"
	"slices"
	"sync"
	"sync/atomic"
)

// Rights is a set of things that a caller may do.
type Rights uint8

// The rights. Each token to emit has Emit, each to read has Read, and each to administer has All.
const (
	Emit Rights = 1 << iota
	Read
	Administer
	// OwnSet is the right to read and change the rule sets that Owns names.
	OwnSet
	// Resolve comes with Read.
	Resolve
	// Archive is the right to read all raw events, without knowing their keys. It comes with Read.
	Archive
	All = Emit | Read | Administer | Resolve | Archive
)

// Tokens is the bearer tokens that are valid now. It is safe for concurrent use. A nil *Tokens allows everything to everyone.
type Tokens struct {
	current atomic.Pointer[tokenSet]

	mu    sync.Mutex
	lists map[Rights][]string
	sets  map[ownership]bool
}

// tokenSet is keyed by hashes, so that the time of a lookup tells nothing of a token.
type tokenSet struct {
	rights   map[[sha256.Size]byte]Rights
	sets     map[ownership]bool
	replaced chan struct{}
}

// ownership says that a token is for a rule set.
type ownership struct {
	token [sha256.Size]byte
	set   string
}

// NewTokens returns a set in which these tokens allow everything.
func NewTokens(admin ...string) *Tokens {
	t := &Tokens{lists: map[Rights][]string{}}
	t.Set(All, admin)
	return t
}

// Set replaces the tokens that give these rights.
func (t *Tokens) Set(rights Rights, tokens []string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lists[rights] = tokens
	t.publish()
}

// SetOwners replaces the tokens of all rule sets. It takes them by the sets' names.
func (t *Tokens) SetOwners(bySet map[string][]string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.lists[OwnSet], t.sets = nil, map[ownership]bool{}
	for set, tokens := range bySet {
		t.lists[OwnSet] = append(t.lists[OwnSet], tokens...)
		for _, token := range tokens {
			t.sets[ownership{sha256.Sum256([]byte(token)), set}] = true
		}
	}
	t.publish()
}

// Owns reports whether a token is for a rule set.
func (t *Tokens) Owns(token, set string) bool {
	return t != nil && t.current.Load().sets[ownership{sha256.Sum256([]byte(token)), set}]
}

// publish is for a caller that holds mu.
func (t *Tokens) publish() {
	next := &tokenSet{sets: t.sets, rights: map[[sha256.Size]byte]Rights{}, replaced: make(chan struct{})}
	for given, list := range t.lists {
		for _, token := range list {
			next.rights[sha256.Sum256([]byte(token))] |= given
		}
	}
	if last := t.current.Swap(next); last != nil {
		close(last.replaced)
	}
}

// RightsOf returns what a token allows, which is nothing for an unknown one.
func (t *Tokens) RightsOf(token string) Rights {
	if t == nil {
		return All
	}
	return t.current.Load().rights[sha256.Sum256([]byte(token))]
}

// Find returns a token that has some of the rights, and fits. Where no token is needed, the empty one serves.
func (t *Tokens) Find(rights Rights, fits func(token string) bool) (token string, found bool) {
	if t == nil {
		return "", true
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	for given, list := range t.lists {
		if i := slices.IndexFunc(list, fits); given&rights != 0 && i >= 0 {
			return list[i], true
		}
	}
	return "", false
}

// AwaitLoss returns true once the token has none of the rights any more, or false if ctx ends first.
func (t *Tokens) AwaitLoss(ctx context.Context, token string, rights Rights) bool {
	for {
		var replaced chan struct{}
		if t != nil {
			replaced = t.current.Load().replaced
		}
		if t.RightsOf(token)&rights == 0 {
			return true
		}
		select {
		case <-replaced:
		case <-ctx.Done():
			return false
		}
	}
}
