package control

import (
	"fmt"
	"time"

	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/protocol/control/consensus"
	"rove.example/rove/internal/protocol/control/state"
)

// disk numbers the saves. One is under way at a time, and it holds everything but the texts of the rules.
type disk struct {
	begun, synced           uint64
	begunIndex, syncedIndex uint64 // the state's index in those saves
	begunAt                 time.Duration
	begunRules              int    // the newest version in the last save
	clockTerm               uint64 // the clock's term in the last save
	silentUntil             uint64 // the save before which the node sends nothing
	wanted                  bool   // something waits for the next save
}

// Saved says that the oldest unanswered Save is synced.
func (c *Control) Saved(now time.Duration) {
	c.advance(now)
	c.follower.news = c.follower.news || c.disk.synced == 0 && !c.admitted // it has its lineage to show
	c.disk.synced, c.disk.syncedIndex = c.disk.begun, c.disk.begunIndex
	if noted := c.cfg.Restored; noted != nil {
		c.cfg.Restored = nil
		noted()
	}
	if g := c.voter.group; g != nil {
		g.Synced(c.disk.synced)
	}
	c.settle()
}

// persist returns the number of a save that covers what is in memory.
func (c *Control) persist(changed bool) uint64 {
	c.disk.wanted = c.disk.wanted || changed
	if c.disk.wanted {
		return c.disk.begun + 1
	}
	return c.disk.begun
}

// flushDisk saves at once for Raft. A state that is already committed can wait, unless it
// brings rules: a disk needs them to read its monitors, and one that has none is taken to hold no event.
func (c *Control) flushDisk() {
	d, rules := &c.disk, len(c.state.Rules)
	term := d.clockTerm
	if c.view != nil { // until then, Config.NotBefore may hold a time that this process has gone back from
		term = c.clock.term
	}
	due := d.wanted || (d.begunIndex != c.state.Index || term != d.clockTerm) && (c.now-d.begunAt >= lazySave || d.begun == 0 || rules != d.begunRules)
	if !due || d.synced < d.begun || c.state.Index == 0 {
		return
	}
	d.begun, d.begunIndex, d.begunAt, d.begunRules, d.wanted = d.begun+1, c.state.Index, c.now, rules, false
	d.clockTerm = term
	c.saveWithTexts(seal(c.format(), savedState{c.cfg.Name, c.Now(c.now), c.voter.logID, c.ownLog().Stored(), c.texts.Whole(c.state, false), c.missed, c.lineage, savedRestore{c.marked(), c.prepared}, term + 1, c.pledge.identity}))
}

// savedState is all that a node keeps of the control group.
type savedState struct {
	Name    string              `proto:"1"`
	Clock   time.Duration       `proto:"2"`
	LogID   uint64              `proto:"3"`
	Log     consensus.StoredLog `proto:"4"`
	State   state.Change        `proto:"5"`
	Missed  missed              `proto:"6"`
	Lineage []uint64            `proto:"7"`
	Restore savedRestore        `proto:"8"`
	// ClockTerm is one more than the clock's term, or 0 if an earlier release wrote it. A node can have a leader's state before it has its time.
	ClockTerm uint64 `proto:"20"`
	Pledge    uint64 `proto:"600"`
}

type savedRestore struct {
	Pending  bool     `proto:"1"` // the disk is marked
	Prepared prepared `proto:"600"`
}

func (c *Control) load(blob []byte) error {
	_, content, err := unseal(blob)
	if err != nil {
		return err
	}
	saved, err := protostruct.Read[savedState](content)
	if err != nil {
		return err
	}
	if saved.Name != c.cfg.Name && saved.Name != "" { // one that was prepared from a backup has none yet
		return fmt.Errorf("this data directory belongs to node %q, not %q", saved.Name, c.cfg.Name)
	}
	if c.voter.log, err = saved.Log.Log(); err != nil {
		return err
	}
	if c.state, err = c.texts.Apply(c.state, saved.State); err != nil {
		return err
	}
	c.missed, c.lineage, c.pledge.identity = saved.Missed, saved.Lineage, saved.Pledge
	c.voter.logID, c.cluster, c.offset = saved.LogID, c.state.Cluster, max(saved.Clock, c.cfg.NotBefore)-c.now
	c.clock.saved = c.cfg.SavedClock.later(-c.now)
	if saved.Restore.Pending {
		c.cluster, c.prepared = markedAs(c.cluster), saved.Restore.Prepared
	}
	if c.clock.term = c.state.Mark.Term; saved.ClockTerm != 0 {
		c.clock.term = saved.ClockTerm - 1
	}
	c.disk.clockTerm = c.clock.term
	return nil
}
