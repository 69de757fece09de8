package schema

import (
	"net/netip"
	"net/url"
	"strings"
)

// IsOwnHost reports whether a request's Host can only mean the server that listens on a loopback address.
// Any web site can point its name there, and a browser then lets its pages call the server as their own.
// No site has an address or a name under localhost. A proxy may send its upstream's name, which has no dot and no port.
// A neighbour can own such a name too, but a browser leaves out only the default ports.
func IsOwnHost(host, listen string) bool {
	name := nameIn(host)
	_, notAddress := netip.ParseAddr(name)
	port := (&url.URL{Host: listen}).Port()
	upstream := host == "" || !strings.ContainsAny(host, ".:") && port != "80" && port != "443"
	return notAddress == nil || upstream || strings.HasSuffix("."+name, ".localhost") || name == nameIn(listen)
}

func nameIn(address string) string {
	return strings.ToLower(strings.TrimSuffix((&url.URL{Host: address}).Hostname(), "."))
}
