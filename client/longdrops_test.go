package client

import (
	"strconv"
	"testing"
	"time"

	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/event"
)

const year = 365 * 24 * time.Hour

// followsLostContext stamps a key's next event, and reports whether it follows anything but the client's own.
func followsLostContext(c *Client, key string) bool {
	e := event.Event{Entity: "parcel", Key: key}
	p := c.keys.next(e.Entity, hashKey(e.Entity, key), nil, c.now())
	defer c.keys.release(p.state)
	return len(c.stamp(&e, p, nil, nil)) > 0
}

// A monitor lives for as long as anybody sends it events.
func TestAnUnnamedDropIsRememberedForGood(t *testing.T) {
	c := withoutSender(1)
	followsLostContext(c, "dropped")
	c.filter("parcel", "dropped")
	followsLostContext(c, "whole")
	followsLostContext(c, "another")
	c.started = c.started.Add(-10 * year)
	if dropped, whole := followsLostContext(c, "dropped"), followsLostContext(c, "whole"); !dropped || whole {
		t.Errorf("the key with a drop follows lost context: %t, and the one with none: %t", dropped, whole)
	}
}

func TestANewKeyIsJudgedLongAfterMillionsOfDrops(t *testing.T) {
	const drops = 4_000_000
	c := &Client{started: time.Now(), keys: newKeyStripes("p", stripeKeys)}
	for key := range drops / maxStripes { // one stripe's share
		followsLostContext(c, strconv.Itoa(key))
	}
	all := &c.unnamed.open("parcel").all
	for key := range drops {
		all.Add(dropfilter.MarkOf("parcel", strconv.Itoa(key)))
	}
	c.started = c.started.Add(-year)
	unjudged := 0
	for key := range 10_000 {
		if followsLostContext(c, strconv.Itoa(drops+key)) {
			unjudged++
		}
	}
	if unjudged > 10 {
		t.Errorf("%d of 10,000 new keys follow lost context", unjudged)
	}
}
