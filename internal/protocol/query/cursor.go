package query

import (
	"crypto/hmac"
	"encoding/base64"
	"encoding/binary"
	"hash/crc32"
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

const (
	// A cursor of format 1 names no history. It was given in history 0, since the upgrade restarts every node.
	// One of format 2 names no ballots, and one of format 3 no reigns or spots.
	cursorFormat1, cursorFormat2, cursorFormat3, cursorFormat4 = 1, 2, 3, 4
	// ancestors is how many of the newest histories a cursor names, so that a restored cluster finds one that it shares.
	ancestors = 8
)

// Cursor is a place in the verdicts.
type Cursor struct {
	Cluster uint64
	// Since is when the reading began, or last went past a loss. Verdicts that had expired by then are not owed to the reader.
	Since time.Duration
	// Histories are the view's, through the newest that a place is in.
	Histories []cluster.History
	Places    []Place // by shard
	Lost      Lost

	key []byte // signs it, if the cluster vouches for its places
}

// Place is how far a reader has come in one shard: through a log index, in a history.
type Place struct {
	History, After uint64
	Provenance     peerproto.Provenance // zero if it is not known
}

// startCursor is before all verdicts that are kept now.
func startCursor(view *cluster.View, now time.Duration) Cursor {
	c := Cursor{Cluster: view.Cluster, Since: now, Histories: view.Histories, Places: make([]Place, len(view.Shards))}
	for i := range c.Places {
		c.Places[i].History = view.Shards[i].History
	}
	return c
}

// String is the cursor as readers see it. Shards are much alike, so each place is written as its difference from the median.
func (c *Cursor) String() string {
	body := codec.Uint(peerproto.AppendTime(codec.Fixed64(nil, c.Cluster), c.Since), len(c.Histories))
	for _, h := range c.Histories[max(0, len(c.Histories)-ancestors):] {
		if h.Lossy {
			h.Extent = 0 // a reader can't be taken to have seen anything that came before it
		}
		body = codec.Uint(codec.Fixed64(body, h.ID), h.Extent)
	}
	body = appendSpots(appendEnds(appendProvenances(body, c.Places), c.Places), len(c.Places), c.Lost.of)
	usual := Place{History: c.median(func(p Place) uint64 { return p.History }), After: c.median(func(p Place) uint64 { return p.After })}
	body = codec.Uint(codec.Uint(body, usual.History), usual.After)
	for _, p := range c.Places {
		body = binary.AppendVarint(body, int64(p.After-usual.After))
	}
	last := 0
	for shard, p := range c.Places {
		if p.History != usual.History {
			body, last = codec.Uint(codec.Uint(body, shard-last), p.History), shard
		}
	}
	if c.key != nil {
		body = append(body, signature(c.key, body, c.Places[last].History)...)
	}
	head := codec.Fixed32([]byte{cursorFormat4}, crc32.ChecksumIEEE(body))
	return base64.RawURLEncoding.EncodeToString(append(head, body...))
}

func (c *Cursor) median(of func(Place) uint64) uint64 {
	values := make([]uint64, 0, 1024) // which is on the stack, and has room for the default number of shards
	for _, p := range c.Places {
		values = append(values, of(p))
	}
	slices.Sort(values)
	return values[len(values)/2]
}

// lineage is what a cursor's text says of the histories that led to it.
type lineage struct {
	newest uint64            // the number of the last
	named  []cluster.History // the last few, with only ID and Extent
}

// history returns the one with this number, or nil if the cursor doesn't name it.
func (l lineage) history(number uint64) *cluster.History {
	if number > l.newest || l.newest-number >= uint64(len(l.named)) {
		return nil
	}
	return &l.named[uint64(len(l.named))-1-(l.newest-number)]
}

// decodeCursor leaves the cursor's Histories empty. It keeps the key that has signed it, if that is among these.
func decodeCursor(text string, view *cluster.View, keys [][]byte) (Cursor, lineage, error) {
	c, l := Cursor{Cluster: view.Cluster, Places: make([]Place, len(view.Shards))}, lineage{}
	b, err := base64.RawURLEncoding.DecodeString(text)
	r := codec.NewReader(b)
	format, sum := r.Byte(), r.Fixed32()
	body := r.Rest()
	if err != nil || sum != crc32.ChecksumIEEE(body) || r.Fixed64() != view.Cluster {
		return c, l, request.ErrBadCursor
	}
	c.Since = peerproto.ReadTime(&r)
	switch format {
	case cursorFormat1:
		for i := range c.Places {
			c.Places[i].After = r.Uint()
		}
	case cursorFormat2, cursorFormat3, cursorFormat4:
		l.newest = r.Uint()
		for range min(l.newest, ancestors) {
			l.named = append(l.named, cluster.History{ID: r.Fixed64(), Extent: r.Uint()})
		}
		if format >= cursorFormat3 {
			readProvenances(&r, c.Places, format == cursorFormat4)
		}
		if format == cursorFormat4 {
			readEnds(&r, c.Places)
			c.Lost = readSpots(&r, len(c.Places))
		}
		tail, history := readPlaces(&r, c.Places)
		for _, key := range keys {
			if hmac.Equal(tail, signature(key, body[:len(body)-len(tail)], history)) {
				c.key = key
			}
		}
	default:
		r.Fail()
	}
	if r.Err() != nil || r.Len() > 0 || slices.ContainsFunc(c.Places, func(p Place) bool { return p.History > l.newest }) {
		return c, l, request.ErrBadCursor
	}
	return c, l, nil
}

// readPlaces returns the last two exceptions from the usual history, which may be a signature, and the history that the last one names.
func readPlaces(r *codec.Reader, places []Place) (tail []byte, history uint64) {
	usual := Place{History: r.Uint(), After: r.Uint()}
	for i := range places {
		difference, n := binary.Varint(r.Rest())
		if n <= 0 {
			r.Fail()
			return nil, 0
		}
		r.Take(n)
		places[i].History, places[i].After = usual.History, usual.After+uint64(difference)
	}
	var last []byte
	for shard := 0; r.Len() > 0; {
		tail, last = last, r.Rest()
		shard += r.Below(len(places) - shard)
		history = r.Uint()
		places[shard].History = history
	}
	return tail, history
}

// parting is where a cursor's histories part from the view's.
type parting struct {
	shared  uint64 // the number of the last history that both have
	shards  []int  // those whose places are known to be in a later one
	rewound bool
	// remote means that they part before the oldest history that the cursor names, or else the view is far behind.
	remote bool
}

// parseCursor reads a cursor into the view's histories. A place in a history that was lost in a restore moves to the
// newest one that the view shares, and the shard's home then finds where the logs part. Where that would not be safe,
// the place goes back to the start, and rewound is set.
func parseCursor(text string, view *cluster.View, keys ...[]byte) (c Cursor, parted parting, err error) {
	c, theirs, err := decodeCursor(text, view, keys)
	if err != nil {
		return c, parted, err
	}
	c.Histories = view.Histories
	ours := uint64(len(view.Histories))
	shared := min(ours, theirs.newest)
	for theirs.history(shared) != nil && theirs.history(shared).ID != view.Histories[shared-1].ID {
		shared--
	}
	// found is false if the histories parted before the oldest that the cursor names.
	found := theirs.history(shared) != nil || shared == 0 && theirs.newest <= ancestors
	if !found {
		shared = 0
	}
	if shared < ours { // cluster time may have gone back there
		c.Since = min(c.Since, max(0, view.Histories[shared].At-time.Millisecond))
	}
	if shared == theirs.newest {
		return c, parted, nil
	}
	if shared == ours || slices.ContainsFunc(view.Shards, func(s cluster.Shard) bool { return s.Comparing() }) {
		return c, parted, request.ErrUnavailable // this node is behind, or the shards have yet to say where they go on from
	}
	// If this cluster kept more of the shared history than any of the reader's later ones, it has verdicts there that the reader never saw.
	safe := found
	for later := shared + 1; safe && later <= theirs.newest; later++ {
		safe = view.Histories[shared].Extent <= theirs.history(later).Extent
	}
	parted.shared, parted.remote = shared, !found
	for i := range c.Places {
		if found && c.Places[i].History > shared {
			parted.shards = append(parted.shards, i)
		}
		if p := c.Places[i]; p.History > shared && theirs.history(p.History) != nil {
			c.leave(i, peerproto.TagOfID(theirs.history(p.History).ID))
		}
		switch p := &c.Places[i]; {
		case p.History <= shared:
		case safe:
			*p = Place{History: shared, After: p.After} // the lost history may have used a ballot of this one
		default:
			parted.rewound = parted.rewound || p.After > 0
			*p = Place{}
		}
	}
	return c, parted, nil
}
