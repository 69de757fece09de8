package schema

import (
	"net/netip"
	"net/url"
	"strings"
)

// IsOwnHost reports whether a request's Host can only mean the server that listens on a loopback address.
// Any web site can point its name there, and a browser then lets its pages call the server as their own.
// No site has an address, a name under localhost, or a name with no dot, such as a proxy gives its upstream.
func IsOwnHost(host, listen string) bool {
	name := nameIn(host)
	_, notAddress := netip.ParseAddr(name)
	return notAddress == nil || !strings.Contains(name, ".") || strings.HasSuffix(name, ".localhost") || name == nameIn(listen)
}

func nameIn(address string) string {
	return strings.ToLower(strings.TrimSuffix((&url.URL{Host: address}).Hostname(), "."))
}
