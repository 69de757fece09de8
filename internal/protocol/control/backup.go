package control

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/placement"
	"rove.example/rove/internal/protocol/control/state"
)

// A backup of a running cluster is the view, a copy of each shard, and the view again. No commit spans shards, so the copies need no common moment.
// A disk that is prepared from it belongs to no node yet. See journal/backups.md.

type backedUpView struct {
	Clock time.Duration `proto:"1"`
	State state.Change  `proto:"2"`
}

// BackUpView returns what encodes the present state, with its rules. Any goroutine may call that.
func (c *Control) BackUpView() func() []byte {
	s, now, format := c.state, c.Now(c.now), c.format()
	return func() []byte { return seal(format, backedUpView{now, state.Diff(&state.State{}, s)}) }
}

// Backup is the control group's part of one.
type Backup struct {
	*state.State
	clock time.Duration
}

// ReadBackup joins the views from before and after the shards were copied. It fails if those can't be of one history.
func ReadBackup(before, after []byte) (*Backup, error) {
	first, firstErr := readView(before)
	b, err := readView(after)
	if err := errors.Join(firstErr, err); err != nil {
		return nil, fmt.Errorf("reading the view: %w", err)
	}
	sameResets := func(a, b cluster.Shard) bool { return a.Resets == b.Resets }
	if first.Cluster != b.Cluster || !b.Succeeds(first.Branch(), first.Index) || !slices.EqualFunc(first.Shards, b.Shards, sameResets) {
		return nil, errors.New("the cluster was restored or recovered meanwhile")
	}
	b.Cursors = first.Cursors // a later one could be past events that a shard's copy lacks
	// Disks of this backup get an identity of their own, so that they found a cluster with no others.
	b.Ancestor, b.Cluster = b.Family(), xxhash.Sum64(after)|1
	b.PreparedBefore = b.Index + 1
	return b, nil
}

func readView(blob []byte) (*Backup, error) {
	_, content, err := unseal(blob)
	if err != nil {
		return nil, err
	}
	view, err := protostruct.Read[backedUpView](content)
	if err != nil {
		return nil, err
	}
	s, err := new(state.State).Apply(view.State)
	return &Backup{s, view.Clock}, err
}

// Prepare saves the state of a marked disk that has a part of the backup's shards.
func (b *Backup) Prepare(env Env, part cluster.Part) {
	c := &Control{env: env, state: b.State}
	restore := savedRestore{Pending: true, Prepared: prepared{part.Index, part.Count()}}
	c.saveWithTexts(seal(c.format(), savedState{Clock: b.clock, State: c.texts.Whole(b.State, false), Restore: restore}))
}

// prepared is the part of a backup's shards that a disk has. The zero value is none.
type prepared struct {
	Index int `proto:"1"`
	Of    int `proto:"2"`
}

func (p prepared) has(shard int) bool { return p.Of > 0 && cluster.Part(p).Has(shard) }

func (d *answeredDisk) hasCopyOf(shard int) bool { return d.node.Holds && d.prepared.has(shard) }

// lackingShards counts those of which no founder has a copy, if the disks were prepared from a backup.
func (c *Control) lackingShards(founders []answeredDisk) (lacking int) {
	if !c.restoresBackup() {
		return 0
	}
	for shard := range c.state.Shards {
		if !slices.ContainsFunc(founders, func(d answeredDisk) bool { return d.hasCopyOf(shard) }) {
			lacking++
		}
	}
	return lacking
}

func countHolders(founders []answeredDisk) int {
	return len(slices.DeleteFunc(slices.Clone(founders), func(d answeredDisk) bool { return !d.node.Holds }))
}

// restoresBackup reports whether the state is that of prepared disks, which have founded nothing yet.
func (c *Control) restoresBackup() bool { return c.state.PreparedBefore > c.state.Index }

// placeCopies gives each shard of a founding's draft a home that has its copy.
func placeCopies(s *state.State, founders []answeredDisk, now time.Duration) {
	s.PreparedBefore = s.Index
	placement.StartFromCopies(&s.View, now, func(shard int) (having []cluster.NodeID) {
		for _, d := range founders {
			if d.hasCopyOf(shard) {
				having = append(having, s.Named(d.node.Name).ID)
			}
		}
		return having
	})
}
