package watermark

import "time"

// A node remembers up to maxFinished ends of senders, for finishedFor. Their former nodes may be away meanwhile.
const maxFinished, finishedFor = 1 << 16, time.Hour

// finished has the latest ends. A name may end more than once.
type finished struct {
	order []end             // the oldest first
	last  map[uint64]uint64 // by digest, the number of its latest
	count uint64
}

type end struct {
	digest, number uint64
	at             time.Duration
}

func (f *finished) add(digest uint64, now time.Duration) {
	if f.last == nil {
		f.last = map[uint64]uint64{}
	}
	f.count++
	f.order, f.last[digest] = append(f.order, end{digest, f.count, now}), f.count
	for ; len(f.order) > maxFinished || now-f.order[0].at > finishedFor; f.order = f.order[1:] {
		if oldest := f.order[0]; f.last[oldest.digest] == oldest.number {
			delete(f.last, oldest.digest)
		}
	}
}

func (f *finished) has(digest uint64) bool { return f.last[digest] != 0 }

func (f *finished) undo(digest uint64) { delete(f.last, digest) }
