package replica

import (
	"rove.example/rove/internal/cluster"
	"rove.example/rove/internal/wire"
)

// Missing lists up to limit committed versions that have no state, from a key
// on, and the key to go on from, or "" at the end.
func (r *Replica) Missing(from string, limit int) (wanted []wire.State, next string) {
	for key, rec := range r.Monitors(from) {
		if limit--; limit < 0 {
			return wanted, own(key)
		}
		if len(rec.State) == 0 {
			wanted = append(wanted, wire.State{Key: own(key), Version: rec.Version})
		}
	}
	return wanted, ""
}

// MissingInTail lists the tail's versions that have no state.
func (r *Replica) MissingInTail() (wanted []wire.State) {
	for i := range r.tail {
		if e := r.Entry(i); e.Op == Write && len(readRecord(r.valueAfter(i)).State) == 0 {
			wanted = append(wanted, wire.State{Key: e.Key, Version: e.version()})
		}
	}
	return wanted
}

// Find returns the states of the wanted versions that this disk has, however
// old it is: a version names one commit. An empty state says that this holder
// already knew the version to be lost. It stops after about limit bytes.
func (r *Replica) Find(wanted []wire.State, limit int) (found []wire.State) {
	for _, w := range wanted {
		rec := r.Committed(w.Key)
		for i := range r.tail {
			if e := r.Entry(i); e.Key == w.Key && e.version() == w.Version {
				rec = readRecord(r.valueAfter(i))
			}
		}
		if rec.Version == w.Version && (len(rec.State) > 0 || r.Has == cluster.States) {
			w.State = rec.State
			found = append(found, w)
			if limit -= len(rec.State); limit < 0 {
				break
			}
		}
	}
	return found
}

// Fill puts states that Find returned on another disk in their places.
func (r *Replica) Fill(states []wire.State) {
	for _, s := range states {
		if len(s.State) == 0 {
			continue
		}
		if value := r.disk.Get(r.monitors, s.Key); value != nil && readRecord(value).Version == s.Version {
			header, _ := splitValue(value)
			r.disk.Put(r.monitors, s.Key, appendValue(nil, s.State, header))
		}
		for i := range r.tail {
			if e := r.Entry(i); e.Key == s.Key && e.version() == s.Version {
				e.Keep, e.Data = 0, s.State
				r.tail[i].encoded = e.Append(nil)
			}
		}
	}
	r.unsaved = true
	r.forgetValues()
}
