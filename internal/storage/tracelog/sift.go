package tracelog

import (
	"context"
	"errors"
	"io/fs"
	"slices"
	"time"
)

// Sieve returns those of some sorted hashes whose keys' events should outlast the others, in order.
type Sieve func(ctx context.Context, hashes []uint32) ([]uint32, error)

// siftedShare is the part of MaxBytes by which sifting runs ahead of removal.
const siftedShare = 8

// Sift copies the events that a sieve picks out of each segment, shortly before that goes for lack of room.
// They are then kept for their whole retention, in up to half of MaxBytes. Removal never waits for the sieve.
// It must be called once, and returns when the context ends.
func (l *Log) Sift(ctx context.Context, sieve Sieve) {
	next := 0
	for {
		select {
		case <-ctx.Done():
			return
		case <-l.crowded:
		}
		for s, due := l.files.nextToGo(next); due; s, due = l.files.nextToGo(next) {
			if err := l.sift(ctx, s.number, sieve); err != nil && !errors.Is(err, fs.ErrNotExist) {
				l.files.opts.Log.Debug("can't sift the trace log", "cause", err.Error())
				break
			}
			next = s.number + 1
		}
	}
}

// nextToGo returns the oldest segment from a number on, if it is soon to be removed for lack of room.
func (f *files) nextToGo(from int) (s segment, due bool) {
	excess := f.bytes.Load() + f.taken() + f.opts.MaxBytes/siftedShare - f.opts.MaxBytes
	f.mu.Lock()
	defer f.mu.Unlock()
	for _, s := range f.sealed {
		if s.number >= from {
			return s, excess > 0
		}
		excess -= s.bytes
	}
	return s, false
}

// sifted is the records that were picked from one segment, and the time of the last.
type sifted struct {
	records []byte
	newest  time.Time
}

func (l *Log) sift(ctx context.Context, number int, sieve Sieve) error {
	s := search{files: l.files}
	x, err := s.readIndex(number)
	if err != nil {
		return err
	}
	picked, err := sieve(ctx, x.hashes())
	if err != nil || len(picked) == 0 {
		return err
	}
	wanted := func(hash uint32) bool {
		_, found := slices.BinarySearch(picked, hash)
		return found
	}
	offsets := x.offsets(wanted)
	slices.Reverse(offsets)
	var keep sifted
	err = l.files.visit(number, offsets, func(records []byte) bool {
		for _, r := range split[record](records) {
			if wanted(r.hash()) {
				keep = sifted{append(keep.records, r...), r.time()}
			}
		}
		return true
	})
	if len(keep.records) > 0 {
		select {
		case l.keeps <- keep:
		case <-l.stopped:
		case <-ctx.Done():
		}
	}
	return err
}
