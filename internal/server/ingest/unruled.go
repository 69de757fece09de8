package ingest

import (
	"slices"
	"strings"
	"sync"
)

// maxUnruled is how many entities with no rules get drop filters of their own. A sender that swaps entity and key has any number.
const maxUnruled = 8

type unruledNames struct {
	mu    sync.Mutex
	names []string
}

// filterFor returns the entity, or else "" for the filter of any entity. The keys' marks still tell those apart.
func (u *unruledNames) filterFor(entity string) string {
	u.mu.Lock()
	defer u.mu.Unlock()
	if !slices.Contains(u.names, entity) {
		if len(u.names) == maxUnruled {
			return ""
		}
		u.names = append(u.names, strings.Clone(entity))
	}
	return entity
}
