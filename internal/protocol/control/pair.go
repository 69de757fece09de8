package control

import (
	"slices"

	"rove.example/rove/internal/model/cluster"
)

// Two holders publish alone only while neither hears a third. A new view would end that, but it takes a leader. So a few
// holders also watch those that are down, from their own start on, and their beats say which of each other they hear.

// watchesHolders reports whether a node watches every holder that is up or down, since it may be left with only one other.
func (c circle) watchesHolders(n *cluster.Node) bool {
	return n != nil && n.Holds && (c.few() || c.staying <= fewHolders && n.State == cluster.Up)
}

// couldBeThird reports whether this process would take a seat if it were up.
func (c *Control) couldBeThird() bool { return !c.diskStalled && !c.leaving && !c.restarting }

// thirds lists the holders that this process hears, and that could take a seat. One counts as heard until it has been asked in vain.
func (c *Control) thirds() (heard []cluster.NodeID) {
	if c.circle(); !c.observer.ofHolders {
		return nil
	}
	for i := range c.observer.watches {
		if x := &c.observer.watches[i]; x.node.Holds && (c.hearsFit(&x.contact) || c.hearsFit(&x.newcomer)) {
			heard = append(heard, x.node.ID)
		}
	}
	return heard
}

func (c *Control) hearsFit(k *contact) bool { return !k.said.Unfit && c.hears(k, withholdsFor) }

// HearsThird reports whether two holders commit alone, while either may hear a third that is down in the view.
func (c *Control) HearsThird() bool {
	circle := c.circle()
	if !circle.isPair() {
		return false
	}
	isThird := func(id cluster.NodeID) bool {
		n := c.state.Node(id)
		return n != nil && n.Holds && n.State == cluster.Down
	}
	hasThird, awaitsWord := false, false
	for i := range c.observer.watches {
		switch x := &c.observer.watches[i]; {
		case isThird(x.node.ID):
			hasThird = true
		case !x.node.Holds || !c.hears(&x.contact, withholdsFor):
		case slices.ContainsFunc(x.said.Thirds, isThird):
			return true
		case !x.said.OfHolders && circle.watchesHolders(x.node):
			awaitsWord = true
		}
	}
	return hasThird && (awaitsWord || slices.ContainsFunc(c.thirds(), isThird))
}
