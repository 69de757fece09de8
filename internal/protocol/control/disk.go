package control

import (
	"fmt"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/protocol/control/consensus"
	"rove.example/rove/internal/protocol/control/state"
)

// disk numbers the saves. One is under way at a time, and it holds everything.
type disk struct {
	begun, synced           uint64
	begunIndex, syncedIndex uint64 // the state's index in those saves
	begunAt                 time.Duration
	wanted                  bool // something waits for the next save
}

// Saved says that the oldest unanswered Save is synced.
func (c *Control) Saved(now time.Duration) {
	c.advance(now)
	c.disk.synced, c.disk.syncedIndex = c.disk.begun, c.disk.begunIndex
	if g := c.voter.group; g != nil {
		g.Synced(c.disk.synced)
	}
	c.settle()
}

// persist returns the number of a save that covers what is in memory.
func (c *Control) persist(changed bool) uint64 {
	if c.disk.wanted = c.disk.wanted || changed; c.disk.wanted {
		return c.disk.begun + 1
	}
	return c.disk.begun
}

// flushDisk saves at once for Raft. A state that is already committed can wait.
func (c *Control) flushDisk() {
	d := &c.disk
	due := d.wanted || d.begunIndex != c.state.Index && (c.now-d.begunAt >= lazySave || d.begun == 0)
	if !due || d.synced < d.begun || c.state.Index == 0 {
		return
	}
	d.begun, d.begunIndex, d.begunAt, d.wanted = d.begun+1, c.state.Index, c.now, false
	b := codec.Uint(codec.Bytes([]byte{formatVersion}, c.cfg.Name), c.Now(c.now))
	b = c.ownLog().Append(codec.Uint(b, c.voter.logID))
	c.env.Save(seal(codec.Bytes(b, c.state.Whole())))
}

func (c *Control) load(saved []byte) error {
	r, err := unseal(saved)
	if err != nil {
		return err
	}
	name, clock := r.Text(), time.Duration(r.Uint())
	c.voter.logID, c.voter.log = r.Uint(), consensus.ReadLog(&r)
	if c.state, err = c.state.Apply(state.Change(r.Bytes())); err != nil {
		return err
	}
	if name != c.cfg.Name {
		return fmt.Errorf("this data directory belongs to node %q, not %q", name, c.cfg.Name)
	}
	c.cluster, c.offset = c.state.Cluster, max(clock, c.cfg.NotBefore)-c.now
	return nil
}
