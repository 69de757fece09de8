package sim

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/protocol/core"
)

// silentLoss returns an error if a key that was sent two events is live with one.
func (s *stage) silentLoss(at *Node, key string) error {
	s.t.Helper()
	if m, err := s.lookup(at, key); err == nil && m.Status == request.Live && m.Events == 1 {
		return errors.New("a monitor has lost an acknowledged event, and is live")
	}
	return nil
}

// restoreAfterVotersWereDown has a shard commit while the voters are down for a time. It then loses the last commit to a restore, which is
// declared once the voters have gone on from the time on their disks.
func restoreAfterVotersWereDown(t *testing.T, down time.Duration) error {
	t.Helper()
	s := newStage(t, 16, 32) // five voters leave three neighbours on the ring without a vote
	s.Run(15 * time.Second)  // the shards spread
	view := s.View()
	votes := func(m cluster.Member) bool { return view.Node(m.Node).Voter }
	shard := slices.IndexFunc(view.Shards, func(shard cluster.Shard) bool { return !slices.ContainsFunc(shard.Members[:3], votes) })
	if shard < 0 {
		t.Fatal("every shard has a voter among its keepers", s.describe())
	}
	key, home := "k", s.Node(view.Shards[shard].Home())
	for i := 0; s.ShardOf(key) != shard; i++ {
		key = fmt.Sprint("k", i)
	}
	var voters, rest []*Node
	for _, member := range view.Nodes {
		if n := s.Node(member.ID); member.Voter {
			voters = append(voters, n)
			n.Kill()
		} else {
			rest = append(rest, n)
		}
	}
	s.Run(down)
	s.ack(home, ev(key, "a", "s", 1))
	s.Run(time.Second)
	backup := s.backUp()
	s.ack(home, ev(key, "b", "s", 2))
	s.cutPower()
	putBack(backup, s.Nodes...)
	s.startAllBut(rest...)
	s.Run(10 * time.Second)
	s.startAllBut()
	s.Run(10 * time.Second)
	voters[0].Do(func(c *core.Core) { c.Control().DeclareRestore(c.Control().LastRestore(), func(error) {}) })
	s.awaitReset()
	s.Run(10 * time.Second)
	if _, err := s.lookup(home, key); err != nil {
		t.Fatal(err)
	}
	return s.silentLoss(home, key)
}

func TestAResetMarksMonitorsThatAreAheadOfClusterTime(t *testing.T) {
	t.Parallel()
	if err := restoreAfterVotersWereDown(t, 0); err != nil {
		t.Fatal("with no time between:", err)
	}
	if err := restoreAfterVotersWereDown(t, 90*time.Second); err != nil {
		t.Error(err)
	}
}
