package client

import (
	"bytes"
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"

	"rove.example/rove/internal/model/causal"
)

const (
	// requestHeaderBytes fits the 8 KiB that common proxies allow a line of a request.
	requestHeaderBytes = 7000
	// headerSummaryKeys take half of that. Many servers allow 8 KiB for all of a request's headers,
	// and a call must not be refused for keys that only other work has met.
	headerSummaryKeys = 500
	// replyHeaderBytes is for all of a reply's headers. With its defaults nginx reads them into 4 KiB, or
	// answers 502. The rest of that is left for the headers that the server and outer layers add.
	replyHeaderBytes = 3500
	// minReplyTokenBytes holds one key's sealed token, however long the other headers are.
	minReplyTokenBytes = 192
)

// Audience says who may read a token's text, which holds entities, keys and the names of services.
type Audience bool

const (
	// Insiders get plain text.
	Insiders Audience = false
	// Anyone gets sealed text, which only clients with the same [Options.Secret] can read.
	Anyone Audience = true
)

// privateSuffixes end names that the public DNS never resolves.
var privateSuffixes = []string{".localhost", ".local", ".localdomain", ".internal", ".svc", ".home.arpa"}

// AudienceAt returns Insiders if every host, with or without a port, is on this machine or a private network:
// a loopback or private address, a name with no dot, or one under a private suffix such as .internal or .svc.
func AudienceAt(hosts ...string) Audience {
	for _, host := range hosts {
		if !isPrivate(host) {
			return Anyone
		}
	}
	return Insiders
}

// AudienceBehind is [AudienceAt] for a caller: its address, and those that proxies have put in its headers.
// A proxy may not name its callers, so one that shows no sign of a rove client counts as an outsider.
func AudienceBehind(address string, header func(name string) []string) Audience {
	browser := len(header("Sec-Fetch-Site")) > 0
	if len(header(streamHeader)) == 0 && (browser || !slices.ContainsFunc(header(HeaderName), causal.IsPlain)) {
		return Anyone
	}
	hosts := []string{address}
	for _, name := range [...]string{"X-Forwarded-For", "X-Real-Ip", "Forwarded"} {
		values := strings.ToLower(strings.Join(header(name), ","))
		for field := range strings.FieldsFuncSeq(values, func(r rune) bool { return strings.ContainsRune(",; ", r) }) {
			host := strings.TrimPrefix(field, "for=")
			if !strings.Contains(host, "=") {
				hosts = append(hosts, strings.Trim(host, `"`))
			}
		}
	}
	return AudienceAt(hosts...)
}

func isPrivate(host string) bool {
	if name, _, err := net.SplitHostPort(host); err == nil {
		host = name
	}
	host = strings.ToLower(strings.Trim(host, "[]"))
	if address, err := netip.ParseAddr(host); err == nil {
		return address.Unmap().IsLoopback() || address.Unmap().IsPrivate()
	}
	host = strings.TrimSuffix(host, ".")
	return !strings.Contains(host, ".") ||
		slices.ContainsFunc(privateSuffixes, func(suffix string) bool { return strings.HasSuffix(host, suffix) })
}

// Header is Export within [Options.HeaderBytes]. If keys have to be left out,
// the receiver's events are inconclusive for every key that is not listed.
func (c *Client) Header(ctx context.Context) string { return c.RequestHeader(c.Past(ctx), Insiders) }

// RequestHeader returns a token as text for a request's header. It is for adapters to other transports.
func (c *Client) RequestHeader(t Token, to Audience) string {
	if t.many != nil && t.many.HasSummary() && c.headerBytes(0) == 0 {
		t = tokenOf(t.many.WithSummariesOf(headerSummaryKeys))
	}
	return c.text(t, to, c.headerBytes(requestHeaderBytes))
}

// ReplyHeader is RequestHeader for a reply, whose other headers take so many bytes. Proxies give replies less room.
func (c *Client) ReplyHeader(t Token, to Audience, otherBytes int) string {
	return c.text(t, to, c.replyBytes(otherBytes))
}

func (c *Client) replyBytes(otherBytes int) int {
	return c.headerBytes(max(replyHeaderBytes-otherBytes, minReplyTokenBytes))
}

// Text returns a whole token as text for a message's body.
func (c *Client) Text(t Token, to Audience) string { return c.text(t, to, math.MaxInt) }

func (c *Client) headerBytes(usual int) int {
	if c == nil {
		return usual
	}
	return cmp.Or(c.options.HeaderBytes, usual)
}

func (c *Client) fit(t Token, to Audience, budget int) (text string, omitted int) {
	if to == Anyone || c != nil && c.options.AlwaysSeal {
		return t.fit(c.sealer().Fit, budget)
	}
	return t.fit(causal.Token.Fit, budget)
}

func (c *Client) text(t Token, to Audience, budget int) string {
	text, omitted := c.fit(t, to, budget)
	if omitted > 0 {
		c.forgot(fmt.Errorf("%d keys do not fit a header of %d bytes; raise HeaderBytes, or send the token in the body", omitted, budget))
	}
	return text
}

func (c *Client) sealer() *causal.Sealer {
	if c == nil {
		return nil
	}
	return c.seals
}

// newSealer never seals with the bearer token, which an outsider could then guess offline. Earlier releases did, so it reads such tokens.
func newSealer(o *Options) (*causal.Sealer, error) {
	seals, err := causal.NewSealer(cmp.Or(o.Secret, machineSecret()))
	return seals, errors.Join(err, seals.Add(o.Token, false), seals.Add(o.ExtraSecret, false))
}

// machineSecret serves until a client has the cluster's. A cluster with no token listens only on loopback, so its clients
// share one machine and keep to this. Linux draws it at boot.
// Elsewhere no other process can read this one's sealed tokens.
func machineSecret() string {
	id, err := os.ReadFile("/proc/sys/kernel/random/boot_id")
	if err != nil {
		return rand.Text()
	}
	return string(bytes.TrimSpace(id))
}
