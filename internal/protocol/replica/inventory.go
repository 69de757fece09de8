package replica

import (
	"maps"
	"slices"
)

// An inventory is made of tables with at most fewRecords, and has at most maxInventory keys. It must fit one question.
const fewRecords, maxInventory = 32, 2048

// inventory lists all keys for which Find may have a state, unless they are many.
func (r *Replica) inventory() (keys []string, ok bool) {
	for key := range r.Records("") {
		if len(keys) == fewRecords {
			return nil, false
		}
		keys = append(keys, own(key))
	}
	return r.withLogged(keys)
}

// LoggedKeys lists all keys for which Find may have a state that the tables lack, unless they are many.
func (r *Replica) LoggedKeys() (keys []string, ok bool) { return r.withLogged(nil) }

func (r *Replica) withLogged(keys []string) ([]string, bool) {
	chains := r.chains()
	if uint64(len(keys)+len(chains))+r.End()-r.Applied() > maxInventory {
		return nil, false
	}
	keys = slices.AppendSeq(keys, maps.Keys(chains))
	for _, encoded := range r.Log.Entries(r.Applied(), r.End()) {
		if e := Decode(encoded); e.Op == Write {
			keys = append(keys, own(e.Key))
		}
	}
	bytes := 0
	for _, key := range keys {
		bytes += len(key)
	}
	slices.Sort(keys)
	return slices.Compact(keys), bytes <= maxScanBytes
}
