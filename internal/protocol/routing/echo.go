package routing

import "rove.example/rove/internal/model/cluster"

// In each round a hub sends itself an echo through its carrier. One that loses it gets nothing but echoes, until it returns one in time.
// If two in a row are lost, so may be both
// copies of a crate. The hub is then stranded: its frames go direct, until that has stopped.
// The newest freshEchoes may still be on their way. Rounds are counted and not time, so that a pause of the hub is not held against the carriers.
// While any takes slowEchoes rounds, the missing ones are more likely late than lost, and direct frames would make that worse.
const freshEchoes, slowEchoes = 12, 5

type echoes struct {
	newest   uint32
	missing  uint64    // a bit for each from the newest down
	slow     uint64    // and for each round in which a slow one came
	carriers [32]*link // by serial
	stranded bool
}

func (e *echoes) carrierOf(serial uint32) **link { return &e.carriers[int(serial)%len(e.carriers)] }

func (e *echoes) heard(serial uint32) {
	age := e.newest - serial
	if e.missing &^= 1 << age; age >= slowEchoes {
		e.slow |= 1
	} else if carrier := *e.carrierOf(serial); carrier != nil {
		carrier.shunned = false
	}
}

// appendEcho adds this round's to the crates for a carrier.
func (r *Router) appendEcho(crates []byte, carrier cluster.NodeID) []byte {
	e, self := &r.hub.echoes, r.env.Self()
	e.newest, e.missing, e.slow = e.newest+1, e.missing<<1, e.slow<<1
	lost, was := e.missing>>freshEchoes, e.stranded
	if e.stranded = lost&(lost>>1) != 0 && e.slow == 0 && r.env.Now >= r.hub.boundUntil; e.stranded && !was {
		r.recallAdvice()
	}
	if l := *e.carrierOf(e.newest - freshEchoes); lost&1 != 0 && e.slow == 0 && !l.shunned {
		l.shunned = true
		r.env.Stats.CarriersLeft++
	}
	if carrier == self {
		return crates
	}
	e.missing++
	*e.carrierOf(e.newest) = r.link(carrier)
	return appendCrate(crates, self, label{from: self, serial: e.newest}, nil)
}

// recallAdvice has the peers go direct too, and both ends repeat what may be lost.
func (r *Router) recallAdvice() {
	for i := range r.env.View.Nodes {
		if l := r.links[r.env.View.Nodes[i].ID]; l != nil && l.givenAt != 0 && r.env.Now-l.givenAt < adviceFor {
			l.givenAt = 0
			r.post(r.thirdFor(l.id), kindRecall, l.id, nil)
			r.env.AskAgain(l.id)
		}
	}
}
