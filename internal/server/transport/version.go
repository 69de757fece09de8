package transport

import (
	"fmt"

	"rove.example/rove/internal/model/cluster"
)

// A preamble's version is the program's newest format. A node that can no longer work in the one before adds finalized to it.
// So the release before neither works under an old view nor founds a second cluster beside such nodes.
const (
	version   = cluster.Format
	finalized = 100
)

// formats are those that a node can share with a peer. Two that share one also share any older one that their cluster still has.
type formats struct{ oldest, newest uint64 }

func formatsOf(version byte) formats {
	if version > finalized {
		return formats{uint64(version - finalized), uint64(version - finalized)}
	}
	return formats{uint64(max(version, 1) - 1), uint64(version)}
}

func (f formats) version() byte {
	if f.oldest > cluster.PreviousFormat {
		return version + finalized
	}
	return version
}

func (f formats) check(theirs formats) error {
	speaks := fmt.Sprintf("it speaks version %d of the peer protocol, and this node version %d", theirs.newest, f.newest)
	switch {
	case max(f.oldest, theirs.oldest) <= min(f.newest, theirs.newest):
		return nil
	case theirs.newest == cluster.PreviousFormat:
		return mismatchError(speaks + ": the upgrade was finalized, so start that node with this release")
	case theirs.newest == cluster.Format+1:
		return fmt.Errorf("%w: %w", mismatchError(speaks), cluster.ErrMissedUpgrade)
	}
	return mismatchError(speaks + ": stop every node, and start them all with one release")
}

func (t *Transport) formats() formats {
	return formats{max(t.format.Load(), cluster.PreviousFormat), cluster.Format}
}

// UseFormat shuts out the peers that can't work in a format, or in a later one.
func (t *Transport) UseFormat(format uint64) {
	if format <= t.format.Load() {
		return
	}
	t.format.Store(format)
	for l := range t.links.Range {
		l.(*link).checkFormat()
	}
}

func (l *link) checkFormat() {
	if err := l.t.formats().check(l.remote.formats); err != nil {
		l.abort(err)
	}
}
