package replica

import (
	"bytes"
	"iter"
	"slices"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/peerproto"
)

// Missing lists up to limit committed versions that have no state, pieces included, from a key
// on, and the key to go on from, or "" at the end.
func (r *Replica) Missing(from string, limit int) (wanted []peerproto.State, next string) {
	bytesRead := 0
	for key, rec := range r.Records(from) {
		limit--
		if limit < 0 || bytesRead >= maxScanBytes {
			return wanted, own(key)
		}
		bytesRead += len(key) + len(rec.State)
		if len(rec.State) == 0 {
			wanted = append(wanted, peerproto.State{Key: own(key), Version: rec.Version})
		}
	}
	return wanted, ""
}

// MissingInTail lists the tail's versions that have no state.
func (r *Replica) MissingInTail() (wanted []peerproto.State) {
	for i := range r.TailLen() {
		if e := r.Entry(i); e.Op == Write && len(readRecord(r.valueAfter(i)).State) == 0 {
			wanted = append(wanted, peerproto.State{Key: own(e.Key), Version: e.Version()})
		}
	}
	return wanted
}

// MissingAmong lists the committed versions of some keys that have no state.
func (r *Replica) MissingAmong(keys []string) (wanted []peerproto.State) {
	r.readMany(len(keys), func(i int) string { return keys[i] }, func(i int, value []byte) bool {
		if rec := readRecord(value); rec.Version != 0 && len(rec.State) == 0 {
			wanted = append(wanted, peerproto.State{Key: own(keys[i]), Version: rec.Version})
		}
		return true
	})
	return wanted
}

// valuesOf yields each state with its monitor's committed value, or nil, under the terms of Monitors.
func (r *Replica) valuesOf(states []peerproto.State) iter.Seq2[peerproto.State, []byte] {
	return func(yield func(peerproto.State, []byte) bool) {
		r.readMany(len(states), func(i int) string { return states[i].Key }, func(i int, value []byte) bool {
			return yield(states[i], value)
		})
	}
}

// Find returns the states of the wanted versions that this disk has, in its tables or in its log, however
// old it is: a version names one commit. An empty state says that this holder
// already knew the version to be lost. It stops after about limit bytes.
// A disk with few keys answers a long question with its inventory too, so that it need not be asked about all the others.
func (r *Replica) Find(wanted []peerproto.State, limit int) (found []peerproto.State) {
	if r.Wants == cluster.Nothing && r.End() == r.Log.Base() {
		return peerproto.AppendInventory(nil, nil)
	}
	stored := r.findStored(wanted, limit)
	if r.Has == cluster.States {
		return stored
	}
	for _, w := range wanted {
		if len(stored) > 0 && stored[0].Key == w.Key && stored[0].Version == w.Version {
			w, stored = stored[0], stored[1:]
		} else if w.State = r.rebuild(w.Key, w.Version); len(w.State) == 0 {
			continue
		}
		found = append(found, w)
		limit -= len(w.State)
		if limit < 0 {
			return found
		}
	}
	if len(wanted) >= fewRecords {
		if keys, ok := r.inventory(); ok {
			return peerproto.AppendInventory(found, keys)
		}
	}
	return found
}

// findStored is Find for the tables, and the entries that are yet to be applied to them.
func (r *Replica) findStored(wanted []peerproto.State, limit int) (found []peerproto.State) {
	for w, value := range r.valuesOf(wanted) {
		rec := readRecord(value)
		for i := range r.TailLen() {
			if e := r.Entry(i); e.Key == w.Key && e.Version() == w.Version {
				rec = readRecord(r.valueAfter(i))
			}
		}
		if rec.Version == w.Version && (len(rec.State) > 0 || r.Has == cluster.States) {
			w.State = bytes.Clone(rec.State)
			found = append(found, w)
			limit -= len(rec.State)
			if limit < 0 {
				break
			}
		}
	}
	return found
}

// Fill puts states that Find returned on another disk in their places, and reports whether any was missing.
func (r *Replica) Fill(states []peerproto.State) bool {
	if !r.lacksAny(states) {
		return false
	}
	r.logStates(states)
	r.fill(states)
	return true
}

func (r *Replica) lacksAny(states []peerproto.State) bool {
	states = slices.DeleteFunc(slices.Clone(states), func(s peerproto.State) bool { return len(s.State) == 0 })
	if len(states) == 0 {
		return false
	}
	for s, value := range r.valuesOf(states) {
		if rec := readRecord(value); rec.Version == s.Version && len(rec.State) == 0 {
			return true
		}
	}
	return slices.ContainsFunc(r.MissingInTail(), func(missing peerproto.State) bool {
		return slices.ContainsFunc(states, func(s peerproto.State) bool { return s.Version == missing.Version && s.Key == missing.Key })
	})
}

func (r *Replica) fill(states []peerproto.State) {
	var keys []string
	var values [][]byte
	for s, value := range r.valuesOf(states) {
		if len(s.State) == 0 {
			continue
		}
		if value != nil && readRecord(value).Version == s.Version {
			header, _ := splitValue(value)
			keys, values = append(keys, s.Key), append(values, appendValue(nil, s.State, header))
		}
		for i := range r.TailLen() {
			if e := r.Entry(i); e.Key == s.Key && e.Version() == s.Version {
				e.Keep, e.Data = 0, s.State
				r.Log.Rewrite(r.Applied()+uint64(i)+1, e.Append(nil))
			}
		}
	}
	for i, key := range keys {
		r.disk.Put(r.monitors, key, values[i])
	}
	r.unsaved = true
	r.Truncated()
}
