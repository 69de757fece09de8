package watermark

import (
	"slices"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/peerproto"
)

// A machine takes its node's disk along with its rings, so each node deposits its roster with its heirs.
// A new name goes at once, and its stream is welcomed when this disk and an heir's have it. All else waits for the next whole roster.
// That goes at once too when the heirs change, when a sender that may return has finished, and when the node stops.

const (
	// A whole roster is sent after depositEvery if it has changed, and otherwise after renewEvery.
	depositEvery, renewEvery = slowRound, 10 * time.Second
	// repeatNamesAfter is how long new names wait for a receipt.
	repeatNamesAfter = quickRound
)

// change is a whole roster, or some names that are added to it.
type change struct {
	incarnation, version uint64
	whole                bool
	lost                 []cluster.Span // a whole one has those of its excused senders
	ended                ends           // and the ends that its node has yet to tell
	entries              []entry
}

func (c *change) appendHead(b []byte) []byte {
	return codec.Bool(codec.Uint(codec.Fixed64(b, c.incarnation), c.version), c.whole)
}

func (c *change) append(b []byte) []byte {
	return appendEntries(appendMap(appendSpans(c.appendHead(b), c.lost), c.ended, appendDigestTime), c.entries)
}

func readHead(in *codec.Reader) change {
	return change{incarnation: in.Fixed64(), version: in.Uint(), whole: in.Bool()}
}

func readChange(in *codec.Reader) change {
	c := readHead(in)
	c.lost, c.ended, c.entries = readSpans(in), readEnds(in), readEntries(in)
	return c
}

func begin(on leg) []byte { return []byte{peerproto.KindWatermark, byte(on)} }

// deposits is how far a node's own roster has got.
type deposits struct {
	version uint64 // it counts listings and whole rosters
	listed  uint64 // that of the last listing
	// All that was listed through these versions is on this node's disk, and on an heir's.
	here, there uint64
	fresh       []*sender // those that may not be
	unwelcome   []greeting
	names       sending // the last new names

	heirs    []heir
	former   []formerHeir
	chosenAt time.Duration
	chosenIn *cluster.View
	whole    sending
	edits    uint64 // the roster's, when that was sent
	current  uint64 // the version of the first one that had those
	empty    bool   // it had no names
	urgent   uint64 // a whole roster of this version or a later one can't wait
	stopping bool
}

// hurry has the next whole roster go at once.
func (d *deposits) hurry() { d.urgent = d.version + 1 }

type sending struct {
	version uint64
	at      time.Duration
}

type heir struct {
	id          cluster.NodeID
	incarnation uint64
	counts      bool   // its disk does not fail with this one's, or no other's would do better
	has         uint64 // the version of the last whole roster that is on its disk
}

// greeting is a stream whose acknowledgements wait for its name to be safe.
type greeting struct {
	stream request.RollStream
	sender *sender
}

// list has a sender's entry stored at once.
func (n *Node) list(s *sender) {
	d := &n.deposits
	if n.roster.edits++; s.name == "" {
		return
	}
	if !s.fresh {
		s.fresh, d.fresh = true, append(d.fresh, s)
	}
	d.version++
	s.listed, d.listed = d.version, d.version
}

// welcome is due when some names may have become safe.
func (n *Node) welcome() {
	d := &n.deposits
	if view := n.rounds.tree.view; view != nil && view.Format < cluster.SeventhFormat { // no heir could store them
		d.here, d.there = d.version, d.version
	}
	d.fresh = slices.DeleteFunc(d.fresh, func(s *sender) bool {
		s.fresh = !s.gone && s.listed > min(d.here, d.there)
		return !s.fresh
	})
	d.unwelcome = slices.DeleteFunc(d.unwelcome, func(g greeting) bool {
		if !g.sender.fresh {
			g.stream.Welcome()
		}
		return !g.sender.fresh
	})
}

// Deposited reports whether all names are on other disks too.
func (n *Node) Deposited() bool { return len(n.deposits.fresh) == 0 }

// Bequeathed reports whether a node that is about to stop has its roster on the disk of an heir that stays.
// That includes the senders of the nodes whose heir it is. It gives no receipt from now on, since it could not pass a later deposit on.
func (n *Node) Bequeathed(m Moment) bool {
	d := &n.deposits
	if n.reviewDeposits(m); m.View.Format < cluster.SeventhFormat {
		return n.Deposited()
	}
	if !d.stopping {
		d.stopping = true
		d.hurry()
	}
	n.deposit(m)
	return n.Deposited() && (len(d.heirs) == 0 || slices.ContainsFunc(d.heirs, func(h heir) bool { return h.counts && h.has >= d.urgent }))
}

// deposit is due in each tick. A node that has never had a sender sends nothing.
func (n *Node) deposit(m Moment) {
	d, self := &n.deposits, m.View.Node(m.Self)
	if n.welcome(); self == nil || d.version == 0 {
		return
	}
	if m.View != d.chosenIn || m.Now-d.chosenAt >= depositEvery {
		n.chooseHeirs(m, self)
	}
	pace := time.Duration(len(d.fresh) / namesPerTick)
	if since := m.Now - d.names.at; len(d.fresh) > 0 && since >= pace*time.Millisecond && (d.listed > d.names.version || since >= repeatNamesAfter) {
		n.depositNames(m, self)
	}
	lacks := slices.ContainsFunc(d.heirs, func(h heir) bool { return h.has < d.current })
	since := m.Now - d.whole.at
	if d.urgent > d.whole.version && since >= wholePace(len(n.roster.byDigest)) ||
		since >= depositEvery && (lacks || d.edits != n.roster.edits || since >= renewEvery && !d.empty) {
		n.depositWhole(m, self)
	}
	n.dismissFormerHeirs(m, self)
}

func (n *Node) chooseHeirs(m Moment, self *cluster.Node) {
	d, chosen := &n.deposits, n.heirsOf(m)
	former, apart := d.heirs, func(id cluster.NodeID) bool { return m.View.Node(id).Zone != self.Zone }
	d.heirs, d.chosenIn, d.chosenAt = nil, m.View, m.Now
	for _, id := range chosen {
		h := heir{id: id, incarnation: m.View.Node(id).Incarnation, counts: apart(id) || !apart(chosen[0])}
		if i := slices.IndexFunc(former, func(f heir) bool { return f.id == id && f.incarnation == h.incarnation }); i >= 0 {
			h.has = former[i].has
		}
		d.heirs = append(d.heirs, h)
	}
	if !slices.Equal(d.heirs, former) {
		d.replaceHeirs(former, m.Now)
	}
}

func (n *Node) depositNames(m Moment, self *cluster.Node) {
	d := &n.deposits
	c := change{incarnation: self.Incarnation, version: d.version, entries: n.entriesOf(d.fresh, m.View)}
	if d.listed > d.names.version {
		n.saveChange(m, m.Self, &c)
	}
	if d.names = (sending{c.version, m.Now}); d.listed > d.there {
		message := c.append(begin(depositing))
		for _, h := range d.heirs {
			n.Send(h.id, message)
		}
	}
}

func (n *Node) depositWhole(m Moment, self *cluster.Node) {
	d := &n.deposits
	d.version++
	c := change{incarnation: self.Incarnation, version: d.version, whole: true, lost: n.hearing.lost, ended: n.roster.finished.untold, entries: n.entriesOf(n.roster.senders, m.View)}
	if d.edits != n.roster.edits || d.urgent > d.whole.version {
		d.current = c.version
	}
	d.whole, d.edits, d.empty = sending{c.version, m.Now}, n.roster.edits, len(c.entries) == 0
	message := c.append(begin(depositing))
	for _, h := range d.heirs {
		if !n.claim.owed[h.id] { // it may have names that this node has yet to get back
			n.Send(h.id, message)
		}
	}
}

// sendReceipt says that a change is on the disk.
func (n *Node) sendReceipt(to cluster.NodeID, c *change) { n.Send(to, c.appendHead(begin(receipt))) }

func (n *Node) receiveReceipt(m Moment, from cluster.NodeID, in *codec.Reader) {
	d, c, self := &n.deposits, readHead(in), m.View.Node(m.Self)
	i := slices.IndexFunc(d.heirs, func(h heir) bool { return h.id == from })
	switch {
	case in.Err() != nil || self == nil || self.Incarnation != c.incarnation || i < 0:
	case c.whole:
		d.heirs[i].has = max(d.heirs[i].has, c.version)
	case d.heirs[i].counts:
		d.there = max(d.there, c.version)
		n.welcome()
	}
}
