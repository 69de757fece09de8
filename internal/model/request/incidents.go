package request

import (
	"errors"
	"fmt"

	"rove.example/rove/internal/model/verdict"
)

// MaxResolved is the most verdicts that one call resolves.
const MaxResolved = 100_000

// Resolve is a call to resolve verdicts.
type Resolve struct {
	IDs      [][16]byte
	As, Note string
	// Entity and Key, if set, name the monitor that has them all, which spares a read of the other shards.
	Entity, Key string
}

// ParseResolve checks what a caller has asked for.
func ParseResolve(ids []string, as verdict.Resolution, entity, key string) (r Resolve, err error) {
	switch {
	case len(ids) == 0 || len(ids) > MaxResolved:
		return r, fmt.Errorf("a call resolves from 1 to %d ids, and this one has %d", MaxResolved, len(ids))
	case (entity == "") != (key == ""):
		return r, errors.New(`"entity" and "key" go together`)
	}
	r = Resolve{IDs: make([][16]byte, len(ids)), As: as.As, Note: as.Note, Entity: entity, Key: key}
	for i, id := range ids {
		if r.IDs[i], err = verdict.ParseID(id); err != nil {
			return r, err
		}
	}
	return r, as.Check()
}

// Located is where a verdict is stored, and the revision that its resolution had. Only that one or an earlier one may be replaced.
type Located struct {
	Shard    int
	Index    uint64 // of its batch
	ID       [16]byte
	Revision uint64
}

// Resolved counts the verdicts that have a resolution for sure, and lists those that another call has given a different one meanwhile.
type Resolved struct {
	Stored    int
	Overtaken []Located
}

// Unresolvable is the error for ids that no stored verdict has, or only a satisfied one.
type Unresolvable struct{ IDs [][16]byte }

func (e *Unresolvable) Error() string {
	const named = 5
	ids := fmt.Sprintf("%x", e.IDs[:min(len(e.IDs), named)])
	if ids = ids[1 : len(ids)-1]; len(e.IDs) > named {
		ids += fmt.Sprintf(" and %d more", len(e.IDs)-named)
	}
	return "nothing was resolved, since these ids are unknown, have expired or are of satisfied verdicts: " + ids
}

// NoToken says why no token can follow all of a key's events.
type NoToken string

// The causes.
const (
	UnknownKey NoToken = "the cluster has no event of this key"
	ExpiredKey NoToken = "this key has expired, and its events are forgotten"
	PendingKey NoToken = "this key is pending: it waits for an event, or for a doubt to settle"
	Unheard    NoToken = "a node, sender or relay has not been heard, and may still hold events of this key"
	GivenUp    NoToken = "a node or sender has just been given up, perhaps with events of this key. A later call goes on without it, after --pending-timeout at most"
)

func (e NoToken) Error() string { return string(e) }
