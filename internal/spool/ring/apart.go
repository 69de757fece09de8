package ring

// apart has the runs of a ring's bytes that have a room of their own. In one room, the notices of drops would take all that is freed, and no event would fit again.
type apart struct {
	runs  []run // in order
	bytes uint64
}

type run struct{ at, end uint64 }

func (a *apart) add(at, end uint64) {
	if last := len(a.runs) - 1; last >= 0 && a.runs[last].end == at {
		a.runs[last].end = end
	} else {
		a.runs = append(a.runs, run{at, end})
	}
	a.bytes += end - at
}

// from forgets the bytes before a position, and counts the others.
func (a *apart) from(free uint64) uint64 {
	for len(a.runs) > 0 && a.runs[0].at < free {
		first := &a.runs[0]
		gone := min(first.end, free) - first.at
		if a.bytes, first.at = a.bytes-gone, first.at+gone; first.at == first.end {
			a.runs = a.runs[1:]
		}
	}
	return a.bytes
}
