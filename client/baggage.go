package client

import (
	"net/url"
	"slices"
	"strings"
)

// A service that has only OpenTelemetry passes W3C baggage on, and drops rove's own headers.
const (
	baggageHeader = "Baggage"
	baggageMember = "rove"
	baggageBytes  = 2000
)

// TokensIn returns the tokens among a request's or a message's headers, for [Client.Import].
// One in the baggage counts only if the sender is no client library, whose own token is the later.
func TokensIn(header func(name string) []string) []string {
	if own := header(HeaderName); strings.Join(own, "") != "" || strings.Join(header(libraryHeader), "") != "" {
		return own
	}
	tokens, _ := splitBaggage(header(baggageHeader))
	return tokens
}

func splitBaggage(lines []string) (tokens, others []string) {
	for member := range strings.SplitSeq(strings.Join(lines, ","), ",") {
		if name, value, _ := strings.Cut(member, "="); strings.TrimSpace(name) == baggageMember {
			value, _, _ = strings.Cut(value, ";")
			tokens = append(tokens, strings.TrimSpace(value))
		} else if member = strings.TrimSpace(member); member != "" {
			others = append(others, member)
		}
	}
	return tokens, others
}

// SendsBaggage reports whether a host, which may have a port, is among [Options.BaggageHosts]. It is for adapters to other transports.
func (c *Client) SendsBaggage(host string) bool {
	return c != nil && slices.ContainsFunc(c.options.BaggageHosts, func(pattern string) bool { return isNamed(&url.URL{Host: host}, pattern) })
}

func isBadBaggageHost(pattern string) bool {
	return strings.ContainsAny(strings.TrimPrefix(pattern, "*"), "*/") || strings.Count(pattern, ":") == 1
}

// Baggage returns the lines of a request's baggage as one, with the token in it.
//
// It makes the token lossy, since the service may hear more before it passes it on, and seals it,
// since that may be to anyone. It comes first, since a propagator that has no room drops the last members.
func (c *Client) Baggage(lines []string, t Token) string {
	_, others := splitBaggage(lines)
	own := baggageMember + "=" + c.textWith(t.Join(lostToken), nil, Anyone, baggageBytes)
	return strings.Join(append([]string{own}, others...), ",")
}

// BaggageReply returns the token to absorb for an answer from a service with only baggage, which does not come back.
func (c *Client) BaggageReply() string { return c.Text(lostToken, Insiders) }
