package replica

// retained finds whole states among the applied entries that the log still has. On a member whose tables
// lack a state, those entries may be the second copy that a commit has counted. Only a state recovery fills it.
type retained struct {
	base, through uint64 // it describes the entries between these
	// chains has, for each key, the indexes of its last entry that builds on no earlier one, and of those since.
	chains map[string][]uint64
}

// chains returns the indexes of the applied entries that lead to each key's state, if the log has them all.
func (r *Replica) chains() map[string][]uint64 {
	if r.retained == nil || r.retained.base != r.Log.Base() {
		r.retained = &retained{base: r.Log.Base(), through: r.Log.Base(), chains: map[string][]uint64{}}
	}
	x := r.retained
	for index, encoded := range r.Log.Entries(x.through, r.Applied()) {
		switch e := Decode(encoded); {
		case e.Op == Expire:
			delete(x.chains, e.Key)
		case e.Op != Write:
		case e.Keep == 0:
			x.chains[own(e.Key)] = []uint64{index}
		case x.chains[e.Key] != nil:
			key := own(e.Key) // the map keeps the newest of equal keys
			x.chains[key] = append(x.chains[key], index)
		}
	}
	x.through = r.Applied()
	return x.chains
}

// releaseRetained frees what chain has made, once the log has been trimmed.
func (r *Replica) releaseRetained() {
	if r.retained != nil && r.retained.base != r.Log.Base() {
		r.retained = nil
	}
}

// rebuild returns the state of a version from the log alone, or nil.
func (r *Replica) rebuild(key string, version uint64) (state []byte) {
	reaches := func(e Entry) bool {
		if e.Keep > len(state) {
			state = nil
			return false
		}
		state = append(state[:e.Keep], e.Data...)
		return e.Version() == version
	}
	for _, index := range r.chains()[key] {
		for _, encoded := range r.Log.Entries(index-1, index) {
			if reaches(Decode(encoded)) {
				return state
			}
		}
	}
	for _, encoded := range r.Log.Entries(r.Applied(), r.End()) {
		if keyOf(encoded) != key {
			continue
		}
		if e := Decode(encoded); e.Op == Write && reaches(e) {
			return state
		}
	}
	return nil
}
