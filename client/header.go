package client

import (
	"cmp"
	"context"
	"math"
)

const (
	// requestHeaderBytes is for a request's URL and all its headers. Tomcat allows them 8 KiB, and the rest is for what other layers add.
	requestHeaderBytes = 7000
	// replyHeaderBytes is for all of a reply's headers. With its defaults nginx reads them into 4 KiB, or
	// answers 502. The rest of that is left for the headers that the server and outer layers add.
	replyHeaderBytes = 3500
	// minTokenBytes holds one key's sealed token, or two references, however long the other headers are.
	minTokenBytes = 192
)

// Header is Export within [Options.HeaderBytes]. A longer token goes into a note, and the text refers to that.
func (c *Client) Header(ctx context.Context) string {
	return c.RequestHeader(c.ShortPast(ctx), Insiders)
}

// RequestHeader returns a token as text for a request's header. It is for adapters to other transports.
func (c *Client) RequestHeader(t Token, to Audience) string {
	return c.textWith(t, nil, to, c.requestBytes(0))
}

// ReplyHeader is RequestHeader for a reply, whose other headers take so many bytes. Proxies give replies less room.
func (c *Client) ReplyHeader(t Token, to Audience, otherBytes int) string {
	return c.textWith(t, nil, to, c.replyBytes(otherBytes))
}

// Text returns a whole token as text for a message's body.
func (c *Client) Text(t Token, to Audience) string { return c.textWith(t, nil, to, math.MaxInt) }

func (c *Client) replyBytes(otherBytes int) int {
	return c.headerBytes(max(replyHeaderBytes-otherBytes, minTokenBytes))
}

func (c *Client) requestBytes(otherBytes int) int {
	return c.headerBytes(max(requestHeaderBytes-otherBytes, minTokenBytes))
}

func (c *Client) headerBytes(usual int) int {
	if c == nil {
		return usual
	}
	return cmp.Or(c.options.HeaderBytes, usual)
}

// textWith returns a token as text within the budget, with a reference to the call unless that is nil.
func (c *Client) textWith(t Token, k *call, to Audience, budget int) string {
	var reference Token
	if k != nil {
		reference = k.token()
	}
	text, omitted := c.fit(t.Join(reference), to, budget)
	if omitted > 0 && c != nil {
		text, _ = c.fit(refer(c.spill(t)).Join(reference), to, budget) // lossy if even these don't fit
	}
	return text
}

// fit leaves out what has no room, and then gives a lossy token.
func (c *Client) fit(t Token, to Audience, budget int) (text string, omitted int) {
	if to == Anyone || c != nil && c.options.AlwaysSeal {
		return c.sealer().Fit(t.expand(), budget)
	}
	return t.expand().Fit(budget)
}
