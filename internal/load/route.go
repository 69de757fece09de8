package load

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net/url"
	"os"
	"strings"

	"rove.example/rove/internal/apiclient"
)

// route is how one machine reaches the cluster with the binary protocol.
type route struct {
	urls  []*url.URL
	token string
	tls   *tls.Config
}

func newRoute(c apiclient.Config) (route, error) {
	r := route{token: c.Token, tls: &tls.Config{}}
	for _, raw := range c.URLs {
		if raw = strings.TrimSpace(raw); !strings.Contains(raw, "://") {
			raw = "http://" + raw
		}
		u, err := url.Parse(raw)
		if err != nil {
			return r, err
		}
		r.urls = append(r.urls, u)
	}
	if c.CAFile != "" {
		pem, err := os.ReadFile(c.CAFile)
		if r.tls.RootCAs = x509.NewCertPool(); err != nil || !r.tls.RootCAs.AppendCertsFromPEM(pem) {
			return r, fmt.Errorf("no certificate could be read from %s", c.CAFile)
		}
	}
	return r, nil
}
