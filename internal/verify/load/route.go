package load

import (
	"cmp"
	"crypto/tls"
	"net/url"

	"rove.example/rove/internal/tools/apiclient"
)

// route is how one machine reaches the cluster with the binary protocol.
type route struct {
	urls  []*url.URL
	token string
	tls   *tls.Config
}

func newRoute(c apiclient.Config) (route, error) {
	urls, err := c.ParseURLs()
	if err != nil {
		return route{}, err
	}
	trust, err := c.TLS()
	return route{urls, c.Token, cmp.Or(trust, &tls.Config{})}, err
}
