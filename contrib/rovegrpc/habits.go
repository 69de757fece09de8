package rovegrpc

import (
	"sync"
	"weak"

	"rove.example/rove/client"
)

// maxHabits bounds the methods that are remembered. Past it they are all learned anew.
const maxHabits = 4096

// A server that is stopping or full takes no call ahead of a half-close, and can't be told afterwards that it has missed news.
// So once such a call has brought news for a method, that method's streams promise one, and a handler that gets none is marked.
var habits habitTable

// habit names a method whose caller emits between its last message and CloseSend.
type habit struct {
	caller         weak.Pointer[client.Client]
	target, method string
}

type habitTable struct {
	mu  sync.RWMutex
	all map[habit]bool
}

func (t *habitTable) has(h habit) bool {
	t.mu.RLock()
	defer t.mu.RUnlock()
	return t.all[h]
}

func (t *habitTable) add(h habit) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.all == nil || len(t.all) == maxHabits && !t.all[h] {
		t.all = map[habit]bool{}
	}
	t.all[h] = true
}
