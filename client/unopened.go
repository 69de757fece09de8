package client

import (
	"bytes"
	"errors"
	"slices"
	"strings"
	"sync/atomic"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/clientproto"
)

// A client can't open a sealed token until a node has told it the cluster's secret, and it must not wait for that.
// So it keeps the text as a source in the clock of a key that no event has, which every join and copy of a token preserves.
// An event follows such sources until it is sent. By then a node has answered.
const (
	unopenedKey    = "\x00unopened"
	unopenedPrefix = "\x00sealed "
	// maxUnopenedBytes bounds what such texts add to one event.
	maxUnopenedBytes = 16 << 10
	// maxGatheredUnopened bounds the work of a flow that imports a batch of such messages.
	maxGatheredUnopened = 128
)

// anyUnopened spares a process the search for such tokens until it has had one. A token belongs to no client.
var anyUnopened atomic.Bool

// receive is parse for a token that goes to a flow. It keeps the parts that the cluster's secret may yet open.
func (c *Client) receive(texts ...string) Token {
	text := strings.Join(texts, ",")
	if c == nil || !c.awaitsSecret.Load() || len(text) > maxUnopenedBytes {
		return c.parse(text)
	}
	var tokens []Token
	for part := range strings.SplitSeq(text, ",") {
		if _, err := c.seals.Parse(part); errors.Is(err, causal.ErrOtherSecret) {
			anyUnopened.Store(true)
			tokens = append(tokens, Token{key: unopenedKey, latest: ID{Source: unopenedPrefix + strings.TrimSpace(part), Seq: 1}})
		} else {
			tokens = append(tokens, c.parse(part))
		}
	}
	return Token{}.Join(tokens...)
}

func isUnopened(id ID) bool { return strings.HasPrefix(id.Source, unopenedPrefix) }

// splitUnopened separates the texts among a clock's sources, with commas between, from the other sources.
func splitUnopened(ids []ID) (others []ID, texts string) {
	var all []string
	for _, id := range ids {
		if text, ok := strings.CutPrefix(id.Source, unopenedPrefix); ok {
			all = append(all, text)
		} else {
			others = append(others, id)
		}
	}
	return others, strings.Join(all, ",")
}

// split returns the token without its unopened texts, and those texts.
func (t *Token) split() (rest Token, texts string) {
	if !t.has("", unopenedKey) {
		return *t, ""
	}
	_, texts = splitUnopened(t.clock("", unopenedKey, nil).Latest)
	own := t.expand().Clone()
	own.Clocks = slices.DeleteFunc(own.Clocks, func(c causal.Clock) bool { return c.Entity == "" && c.Key == unopenedKey })
	return tokenOf(own), texts
}

// fit is [causal.Token.Fit] by the given function. Unopened texts are passed on as they came, unless they take over half the room.
func (t *Token) fit(by func(causal.Token, int) (string, int), budget int) (text string, omitted int) {
	rest, texts := t.split()
	switch {
	case texts == "":
		return by(rest.expand(), budget)
	case len(texts) >= budget/2:
		rest = rest.Join(lostToken)
		text, omitted = by(rest.expand(), budget)
		return text, omitted + 1
	}
	text, omitted = by(rest.expand(), budget-len(texts)-1)
	return strings.TrimPrefix(text+","+texts, ","), omitted
}

// open replaces a token's unopened texts with what they say, once a node has answered.
func (c *Client) open(t Token) Token {
	if !t.has("", unopenedKey) || c.awaitsSecret.Load() {
		return t
	}
	rest, texts := t.split()
	return c.parse(texts).Join(rest)
}

// followUnopened adds to an event's past the texts in the clock of unopenedKey.
func (c *Client) followUnopened(past, unopened causal.Clock) causal.Clock {
	if !slices.ContainsFunc(unopened.Latest, isUnopened) {
		return past
	}
	unopened.Latest = slices.DeleteFunc(slices.Clone(unopened.Latest), func(id ID) bool { return !isUnopened(id) })
	if idsSize(unopened.Latest) > 2*maxUnopenedBytes {
		c.noteLoss(unopenable)
		return past.Forget()
	}
	return past.Join(unopened)
}

// openClock replaces the texts among a clock's sources with what they say of its key. It runs no hooks.
func (c *Client) openClock(clock causal.Clock) causal.Clock {
	others, texts := splitUnopened(clock.Latest)
	if texts == "" {
		return clock
	}
	opened, err := c.seals.Parse(texts)
	if err != nil {
		c.noteLoss(unopenable)
	}
	clock.Latest = others
	return clock.Join(opened.Clock(clock.Entity, clock.Key))
}

// openItem is openClock for an event that is about to be sent.
func (c *Client) openItem(it *item) {
	if !anyUnopened.Load() || it.kind != itemEvent || !bytes.Contains(it.data[it.head:], []byte(unopenedPrefix)) {
		return
	}
	e := it.event()
	past := c.openClock(causal.Clock{Entity: e.Entity, Key: e.Key, Latest: e.After, Hint: e.Hint})
	e.After = slices.DeleteFunc(slices.Clone(past.Latest), func(id ID) bool { return id.Source == e.Source })
	e.Hint, e.Attrs = past.Hint, it.data[:it.head]
	it.data = clientproto.AppendHead(e.Attrs, &e)
}
