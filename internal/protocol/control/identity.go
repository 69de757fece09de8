package control

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/cespare/xxhash/v2"

	"rove.example/rove/internal/base/protostruct"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/protocol/control/roster"
	"rove.example/rove/internal/protocol/control/state"
)

// Nodes of two identities exchange no index, time or change, and neither do the two sides of a fork. Nobody picks a winner.
// A node passes to another identity only if it has pledged to, or if nothing counts on its disk.

// strangerSilence is how long another cluster counts as running after it was heard.
const strangerSilence = 15 * time.Second

// stranger is the last that this node has heard of another cluster which concerns it.
type stranger struct {
	why   string
	heard time.Duration
}

// An identity is odd. Disks from its backups bear the even number below it until they have founded the next, so they work with no others.
func (c *Control) newIdentity() uint64 { return c.cfg.Rand.Uint64() | 1 }

func markedAs(identity uint64) uint64 { return identity &^ 1 }

// marked reports whether this node waits to found a cluster from a backup.
func (c *Control) marked() bool { return isMarked(c.cluster) }

func isMarked(id uint64) bool { return id != 0 && id&1 == 0 }

// isOwn reports whether a message is of this node's identity. The release before kept the id in a recovery, which only the index shows.
func (c *Control) isOwn(m *message) bool {
	return m.Cluster == c.cluster && (m.Index == 0 || c.state.Index == 0 || m.Index/recoveryIndexes == c.state.Index/recoveryIndexes)
}

// isKin reports whether a message's identity and this node's come from one cluster.
func (c *Control) isKin(m *message) bool {
	return c.state.Index > 0 && cmp.Or(m.Ancestor, m.Cluster|1) == c.state.Family()
}

func (c *Control) isSeed(addr string) bool { return slices.Contains(c.cfg.Seeds, addr) }

// isAtSeeds reports whether a message is from one of this node's seeds, or from a cluster that has the same.
func (c *Control) isAtSeeds(m *message) bool { return c.isSeed(m.From) || m.Seeds == c.seedsDigest() }

// mayBeClaimedBy reports whether a node with no data may take a message's cluster for its own. A trial of a backup calls the live nodes too.
// A referral either answers this node's call to a seed, under whatever address, or comes from a cluster that has this node as a seed.
func (c *Control) mayBeClaimedBy(m *message) bool {
	return c.isAtSeeds(m) || m.Kind == kindRefer && !m.ToFormer
}

// isPlainPing reports whether a message is a leader's that names no seeds, and is of a cluster that was never restored, and so is no trial.
// A leader of release 13add524 gives no other answer to a node that calls it.
func (m *message) isPlainPing() bool { return m.Kind == kindPing && m.Seeds == 0 && m.Ancestor == 0 }

// countsOn reports whether a member has an address, and has neither left nor been removed. One that is only down counts.
func (c *Control) countsOn(addr string) bool {
	return slices.ContainsFunc(c.state.Nodes, func(n cluster.Node) bool { return n.Addr == addr && n.State != cluster.Left && !n.Removed })
}

// hasRetired reports whether one of this node's seeds was a member, and is none any more. The view may have forgotten it, but not that all seeds were members.
func (c *Control) hasRetired(seed string) bool {
	listed := slices.ContainsFunc(c.state.Nodes, func(n cluster.Node) bool { return n.Addr == seed })
	return !c.countsOn(seed) && (listed || c.state.Seeds == c.seedsDigest())
}

// screen handles a message of another identity.
func (c *Control) screen(m *message) error {
	switch {
	case m.Cluster == c.pledge.identity && m.Cluster != c.cluster:
		return c.joinPledged(m)
	case c.mayMoveTo(m):
		c.moveTo(m)
		return nil
	case (m.Led && c.mayBeClaimedBy(m) || isMarked(m.Cluster) && c.isAtSeeds(m)) && m.Ruled && len(c.state.Rules) == 0 && c.state.Index > 0 && !c.marked() && !c.isKin(m):
		c.fail(fmt.Errorf("%w, which %s belongs to", ErrSecondCluster, m.From))
	case c.isKin(m) && m.Kind == kindFetch:
		c.sendChanges([]state.Change{c.whole()}, m.From)
		return nil
	case c.isKin(m) && m.Kind == kindTexts:
		return withBody((*Control).onWantedTexts)(c, m)
	case m.Kind == kindStatus, m.Kind == kindRefer && c.serves():
		c.send(kindForeign, nil, m.From)
	case c.marked():
		c.meetWhileMarked(m)
	case m.Kind == kindForeign:
		c.noteForeign(m)
	}
	c.noticeBackup(m)
	if c.noticeTwin(m); c.isKin(m) {
		return nil
	}
	return fmt.Errorf("%q belongs to cluster %016x, and this node to %016x", m.From, m.Cluster, c.cluster)
}

// joinPledged fetches the state of the identity to which this node is pledged. A pledge that came too late to be counted ends there.
func (c *Control) joinPledged(m *message) error {
	switch m.Kind {
	case kindTexts:
		return handlers[m.Kind](c, m)
	case kindChanges:
		s, err := c.wholeStateIn(m)
		if s == nil {
			return err
		}
		if me := s.Named(c.cfg.Name); !c.marked() && (me == nil || me.Presumed || !slices.Contains(c.lineage, me.Incarnation)) {
			c.endPledge()
			return nil
		}
		c.hearTime(m)
		return handlers[m.Kind](c, m)
	default:
		if c.fetchTimer.due(c.now, callRetry) {
			c.send(kindFetch, nil, m.From)
		}
		return nil
	}
}

// wholeStateIn returns the state in a message of changes, if it is a whole one and this node has its texts.
func (c *Control) wholeStateIn(m *message) (*state.State, error) {
	list, err := protostruct.Read[changeList](m.Body)
	if err != nil || len(list.Changes) != 1 {
		return nil, err
	}
	if from, _ := list.Changes[0].Span(); from != 0 {
		return nil, nil
	}
	s, err := c.stateAfter(list.Changes[0], m.From)
	if errors.Is(err, state.ErrOtherBase) {
		return nil, nil
	}
	return s, err
}

// meetWhileMarked lets a disk from a backup that starts late join the cluster which its seeds have founded from that backup.
// A seed joins only a founding that it took part in, since any other is an earlier restore.
func (c *Control) meetWhileMarked(m *message) {
	switch {
	case !c.isSeed(m.From):
	case !c.founder() && m.Predecessor == c.state.Cluster:
		c.considerPledge(m.Cluster)
	default:
		c.noteStranger(fmt.Sprintf("this data directory is from a backup, but the seed %s runs without that mark, or from another backup. "+
			"To restore the backup, stop every node, and start each seed from it or with an empty data directory. "+
			"To add this node to a running cluster, use an empty data directory", m.From))
	}
}

// isDisposable reports whether nothing counts on this node's disk: it has no shard, and is a guest's or has never been admitted.
func (c *Control) isDisposable() bool {
	me := c.state.Named(c.cfg.Name)
	return !c.cfg.Keeps && c.prepared.Of == 0 && (!c.hasBeenMember() || !me.Lasts() && !c.marked())
}

func (c *Control) hasBeenMember() bool {
	me := c.state.Named(c.cfg.Name)
	return me != nil && slices.Contains(c.lineage, me.Incarnation)
}

// mayMoveTo reports whether such a node should leave a cluster that has no leader for the one at its seeds.
// An empty one also goes to marked disks, since a node that the backup lacks may have called it first.
func (c *Control) mayMoveTo(m *message) bool {
	switch {
	case c.led() || !c.isAtSeeds(m) || !c.isDisposable():
		return false
	case c.hasBeenMember():
		return m.Led && c.isKin(m) && c.now-max(c.follower.heard, c.follower.accompanied) >= groupLost
	}
	toBackup := isMarked(m.Cluster) && m.Index > 0 && !c.marked() && !c.isBeingAsked()
	return c.self == 0 && (toBackup || m.Led && c.now-c.follower.heard >= listenFirst)
}

func (c *Control) moveTo(m *message) {
	if c.self != 0 {
		c.fail(fmt.Errorf("this node has no shards, and its cluster has been restored or recovered without it: %w", ErrStartAgain))
		return
	}
	c.log.Warn("this node has no shards, and joins the cluster that runs at its seeds", "cluster", fmt.Sprintf("%016x", m.Cluster))
	c.cfg.ForgetClock()
	c.join(m.Cluster, m.Time)
	c.founding.living, c.stranger = true, stranger{} // or the cluster that it has left would take it back before it has a state
}

const salvageAdvice = "If that cluster is the one to keep, start this node with an empty data directory. `rove salvage` reads the present one"

// noteForeign ends a process that has yet to work, once most of its seeds belong to a cluster that has taken the place of its own, or is unrelated.
func (c *Control) noteForeign(m *message) {
	ruled, kin := len(c.state.Rules) > 0, c.isKin(m)
	switch {
	case !c.isSeed(m.From), m.Index <= roster.FoundingIndex:
		return
	case kin && isMarked(m.Cluster):
		c.noteStranger(fmt.Sprintf("the seed %s is from a backup. If this data directory is too, stop the node and run `rove recover --restored --data DIR --yes`", m.From))
		return
	case kin:
		c.noteStranger(fmt.Sprintf("this data directory has missed a restore or recovery, and the seed %s belongs to cluster %016x. %s", m.From, m.Cluster, salvageAdvice))
		if !m.Led || m.Unconfirmed || m.Index < c.state.Index || c.isDisposable() {
			return
		}
	case !m.Ruled && ruled && (c.led() || c.now-c.started < groupLost): // those seeds may be about to yield
		return
	case m.Ruled && !ruled: // this node yields once those hear their leader
		return
	}
	f := &c.founding
	if c.self != 0 || c.led() && kin || slices.Contains(f.foreign, m.From) {
		return
	}
	switch f.foreign = append(f.foreign, m.From); {
	case len(f.foreign) <= len(c.cfg.Seeds)/2:
	case kin:
		c.fail(fmt.Errorf("this data directory has missed a restore or recovery, and most seeds belong to cluster %016x. %s", m.Cluster, salvageAdvice))
	default:
		c.fail(fmt.Errorf("this node's data belongs to cluster %016x, but the seeds %s belong to another: correct the seeds, or use an empty data directory",
			c.cluster, strings.Join(f.foreign, ", ")))
	}
}

func (c *Control) noteStranger(why string) {
	if !c.stranger.isFresh(c.now) && !c.led() {
		c.log.Warn(why)
	}
	c.stranger = stranger{why, c.now}
}

func (s stranger) isFresh(now time.Duration) bool {
	return s.why != "" && now-s.heard < strangerSilence
}

func (c *Control) seedsDigest() uint64 { return xxhash.Sum64String(c.seedList()) }

// noteSeeds records the leader's seeds in a draft once they are all members. So one node that is given another cluster's seeds makes no twin.
func (l *leader) noteSeeds(next *state.State) {
	isMember := func(addr string) bool {
		return slices.ContainsFunc(l.state.Nodes, func(n cluster.Node) bool { return n.Addr == addr })
	}
	if !slices.ContainsFunc(l.cfg.Seeds, func(addr string) bool { return !isMember(addr) }) {
		next.Seeds = l.seedsDigest()
	}
}

func (c *Control) serves() bool {
	return c.led() && len(c.state.Rules) > 0 && !c.state.AwaitsConfirmation()
}

// noticeTwin looks whether two clusters with the same seeds both take events. Each may have some that the other's keys need.
// Between kin it is enough that one runs at a seed that the other counts on, which only one of the two can see.
func (c *Control) noticeTwin(m *message) {
	sharesSeeds := m.Seeds != 0 && m.Seeds == c.state.Seeds || c.isKin(m) && (c.isSeed(m.From) && c.countsOn(m.From) || m.Kind == kindTwin)
	if !sharesSeeds || !m.Led || !m.Ruled || m.Unconfirmed || !c.serves() {
		return
	}
	c.markFor(m, m.Cluster, fmt.Sprintf("a second cluster runs with the same seeds, at %s, so both mark their keys: "+
		"stop one of the two, and start its nodes with empty data directories", m.From))
}

// noticeBackup looks whether a backup was meant to be restored at this cluster's seeds, which founded it first and have got rules since.
// Its keys then lack all that the backup has. A backup of the same family is only a disk that was started by mistake.
func (c *Control) noticeBackup(m *message) {
	if isMarked(m.Cluster) && m.Ruled && m.Seeds == c.seedsDigest() && !c.isKin(m) && c.serves() {
		c.markFor(m, m.Cluster, fmt.Sprintf("%s waits to restore a backup at these seeds, which have founded a cluster without it, so that marks its keys. "+
			"To restore the backup, stop every other node, and start it with an empty data directory", m.From))
	}
}

// markFor tells the sender of a message, and has every key marked, once for each cluster or side of a fork that may have events which this one lacks.
func (c *Control) markFor(m *message, twin uint64, why string) {
	if m.Kind != kindTwin && c.state.Format >= cluster.SixthFormat && c.twinTimer.due(c.now, callRetry) {
		c.send(kindTwin, nil, m.From)
	}
	if !c.twin.isFresh(c.now) {
		c.log.Error(why)
	}
	c.twin = stranger{why, c.now}
	if c.view != nil && c.led() && !slices.ContainsFunc(c.state.Histories, func(h cluster.History) bool { return h.Twin == twin }) {
		c.declare(request{Known: c.LastRestore(), Twin: twin})
	}
}
