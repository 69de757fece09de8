package client

import (
	"net"
	"net/netip"
	"slices"
	"strings"

	"rove.example/rove/internal/model/causal"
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
	if len(header(libraryHeader)) == 0 && (browser || !slices.ContainsFunc(header(HeaderName), causal.IsPlain)) {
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
