package control

import (
	"time"

	"rove.example/rove/internal/base/limits"
)

const ms = time.Millisecond

// tickEvery is how often Tick is called.
const tickEvery = limits.Tick

// Failure detection. A silent node is noticed within beat, and is dead silence
// later. A silent leader is replaced after electionTimeout, and is dead probeTimeout after that.
const (
	beat            = limits.Heartbeat   // between heartbeats to voters, and to all nodes of a small cluster
	retry           = 50 * ms            // between pings to a node that owes an answer
	silence         = limits.NodeSilence // without an answer to any ping
	probeTimeout    = 240 * ms           // the same, for a node that something else points to
	refusedTimeout  = 120 * ms           // the same, for a node whose connection broke
	electionTimeout = limits.ControlElection
	electionStagger = 40 * ms  // between voters, so that they rarely split the vote
	stalledWait     = 100 * ms // after a node says that its disk hangs, in case all share that disk
	ownStall        = 100 * ms
	wariness        = limits.Wariness // added when many nodes are silent at once
	restartGrace    = 2000 * ms       // for other nodes to start too, when the leader itself has just started
	longestWay      = 2000 * ms       // an answer that takes longer does not count
	steady          = 250 * ms        // of prompt answers bring a node back
)

// A cluster of more than smallCluster nodes gets slow heartbeats, and each of its nodes has one observer.
const (
	smallCluster  = 32
	beatPerNode   = 5 * ms
	repeatPerNode = 10 * ms // that owes an answer
	ringBeat      = 200 * ms
	ringSilence   = 400 * ms
)

// Slow nodes.
const (
	slowRound = time.Second
	// slowHold is the least time for which a node is slow before its seats move, and well before its homes come back.
	slowHold = 30 * time.Second
)

// Membership.
const (
	listenFirst     = 1000 * ms // founders listen for a living cluster
	slowestKnock    = 2000 * ms // between a new node's requests to be admitted
	compareGrace    = 1500 * ms // a restarted voter waits for the other voters' disks
	rebalanceHold   = 10 * time.Second
	longestHold     = 2 * rebalanceHold // of those in a row, or one node that keeps crashing would keep every new one empty
	leaveAlone      = 1000 * ms         // a leaving node that has nothing to hand over, or nobody to hand it to, waits for a leader
	leavePatience   = 5 * time.Second   // a leaving node waits for those that could take its seats, and have just gone down
	leaveLeaderless = 30 * time.Second  // any other does, once it hears no node that stays
	leaveTogether   = 2 * time.Second   // one whose handover must fail waits to see whether the whole cluster is stopping
	leaveTimeout    = 20 * time.Second  // a leaving node's vote may stay with it after its last seat
	restartTimeout  = time.Minute       // a node that wants to restart waits until the cluster can do without it
	groupLost       = 5 * time.Second   // without a leader, before Why mentions recovery
	lostAfterOutage = 2 * time.Second   // with a leader again, so that every candidate has asked its acceptors once more
	recoverListen   = 1500 * ms
)

// Requests and saving.
const (
	callTimeout    = limits.ControlGiveUp
	callRetry      = 200 * ms
	lazySave       = 2 * time.Second
	reportsPerNode = ms     // between the messages with one node's reports, since all go to the leader
	changePerNode  = ms / 4 // between changes that only move shards, since each goes to every node
)

// beatFor is the time between the leader's pings to a node that does not vote.
func beatFor(nodes int) time.Duration {
	if nodes <= smallCluster {
		return beat
	}
	return time.Duration(nodes) * beatPerNode
}

// timer limits how often something happens. The zero value is due.
type timer struct {
	at  time.Duration
	set bool
}

// due reports whether the timer has run out, and if so starts it again.
func (t *timer) due(now, every time.Duration) bool {
	if t.set && now < t.at {
		return false
	}
	*t = timer{now + every, true}
	return true
}
