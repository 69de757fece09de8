package client

import (
	"context"
	"encoding/json"
	"maps"
	"slices"
)

// Key names one monitor.
type Key struct {
	Entity string `json:"entity"`
	Key    string `json:"key"`
}

// EmitAll is Emit for something that happened to several keys at once. Each key gets an event in its
// own order, with two kinds of attribute that name them all, unless attrs has the same names:
//
//	{"order": "O1", "keys": {"order": ["O1"], "parcel": ["P1", "P2"]}}
//
// An entity has an attribute of its own only if it has just one of the keys. "keys" lists them all, in the order given.
// A key that is given twice counts once.
func (c *Client) EmitAll(ctx context.Context, keys []Key, eventType string, attrs ...Attr) context.Context {
	ctx, _ = ensureFlow(ctx)
	keys, attrs = nameEachOther(keys, attrs)
	for _, k := range keys {
		c.Emit(ctx, k.Entity, k.Key, eventType, attrs...)
	}
	return ctx
}

// nameEachOther returns the keys without repeats, and the attributes with those that name the keys.
// The caller's come last, since the last of two with one name counts.
func nameEachOther(keys []Key, attrs []Attr) ([]Key, []Attr) {
	distinct := make([]Key, 0, len(keys))
	seen := make(map[Key]bool, len(keys))
	byEntity := map[string][]string{}
	for _, k := range keys {
		if !seen[k] {
			seen[k] = true
			distinct = append(distinct, k)
			byEntity[k.Entity] = append(byEntity[k.Entity], k.Key)
		}
	}
	all := make([]Attr, 0, len(byEntity)+1+len(attrs))
	for _, entity := range slices.Sorted(maps.Keys(byEntity)) {
		if names := byEntity[entity]; len(names) == 1 {
			all = append(all, String(entity, names[0]))
		}
	}
	lists, _ := json.Marshal(byEntity) // strings cannot fail
	all = append(all, Attr{name: "keys", text: string(lists), kind: kindJSON})
	return distinct, append(all, attrs...)
}
