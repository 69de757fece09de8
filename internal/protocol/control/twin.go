package control

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/state"
)

// twinSilence is how long a twin counts as running after it was heard.
const twinSilence = 15 * time.Second

const twinAdvice = "stop one of the two, and start its nodes with empty data directories"

// twin is another running cluster that has had the same seeds, and has rules too. Seeds found one if they all come back empty during a cut.
// Each may have events that the other's keys need, and neither can give way without losing some. So both mark their keys, as after a restore.
type twin struct {
	addr  string
	heard time.Duration
}

// noteSeeds records the leader's seeds in a draft once they are all members. So one node that is given another cluster's seeds makes no twin.
func (l *leader) noteSeeds(next *state.State) {
	if !slices.ContainsFunc(l.cfg.Seeds, func(addr string) bool { return !l.knowsAddr(addr) }) {
		next.Seeds = xxhash.Sum64String(l.seedList())
	}
}

// noticeTwin examines a message from another cluster.
func (c *Control) noticeTwin(m *message) {
	if m.Seeds == 0 || m.Seeds != c.state.Seeds || !m.Led || !m.Ruled || !c.led() || len(c.state.Rules) == 0 || c.view == nil {
		return
	}
	t := &c.twin
	if !c.hearsTwin() {
		c.log.Error("a second cluster runs with the same seeds, so both mark their keys: "+twinAdvice, "peer", m.From)
	}
	t.addr, t.heard = m.From, c.now
	if m.Kind == kindRefer { // only one of the two has seeds to remind
		c.send(kindForeign, nil, m.From)
	}
	if !slices.ContainsFunc(c.state.Histories, func(h cluster.History) bool { return h.Twin == m.Cluster }) {
		c.declare(request{Known: c.LastRestore(), Twin: m.Cluster})
	}
}

func (c *Control) hearsTwin() bool { return c.twin.addr != "" && c.now-c.twin.heard < twinSilence }
