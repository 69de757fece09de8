package client_test

import (
	"net/http"
	"net/http/httptest"
	"testing"

	"rove.example/rove/client"
	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/streamtest"
)

func sealerOf(t *testing.T, secret string) *causal.Sealer {
	sealer, err := causal.NewSealer(secret)
	if err != nil {
		t.Fatal(err)
	}
	return sealer
}

func sealedBy(c *tested) string {
	return c.Text(c.Past(c.Emit(client.Fork(c.t.Context()), "parcel", "P1", "paid")), client.Anyone)
}

func opens(sealer *causal.Sealer, text string) bool {
	_, err := sealer.Parse(text)
	return err == nil
}

func (c *tested) reads(text string) bool {
	return shows(c.Export(c.Import(client.Fork(c.t.Context()), text)), "P1")
}

func TestTokensAreSealedWithTheClustersSecretAndNeverTheBearerToken(t *testing.T) {
	t.Parallel()
	const depotToken, shopToken = "the-depots-token", "the-shops-token"
	cluster := local.StartTest(t, local.Options{Nodes: 3, Token: depotToken, Env: []string{"ROVE_EMIT_TOKEN=" + shopToken}})
	down := streamtest.Start(t, 1)
	down.SetDown(true)
	stranded := start(t, client.Options{Token: depotToken}, down)
	depot := start(t, client.Options{Token: depotToken, Nodes: cluster.URLs()})
	shop := start(t, client.Options{Token: shopToken, Nodes: []string{down.URL, cluster.Nodes[2].URL}}) // it has nothing to send
	if opens(sealerOf(t, depotToken), sealedBy(stranded)) {
		t.Error("with no node in reach, the bearer token opens a sealed token")
	}

	// A client on this machine that has reached no node can't read what the cluster's secret seals.
	eventually(t, "the depot has the cluster's secret", func() bool { return !stranded.reads(sealedBy(depot)) })
	text := sealedBy(depot)
	if opens(sealerOf(t, depotToken), text) {
		t.Error("the bearer token opens a sealed token")
	}
	eventually(t, "a service with another bearer token reads it", func() bool { return shop.reads(text) })

	for _, node := range cluster.Nodes {
		node.Kill()
	}
	for _, node := range cluster.Nodes {
		if err := node.Start(); err != nil {
			t.Fatal(err)
		}
	}
	later := start(t, client.Options{Token: shopToken, Secret: "its own", Nodes: cluster.URLs()})
	eventually(t, "it is read after a restart of the cluster", func() bool { return later.reads(text) })
	if !opens(sealerOf(t, "its own"), sealedBy(later)) {
		t.Error("the cluster's secret has replaced the one that was set")
	}
}

func TestTheBearerTokenOpensTokensOnlyAsTheExtraSecret(t *testing.T) {
	text, _ := sealerOf(t, "bearer").Fit(causal.Token{}.With("parcel", "P1", client.ID{Source: "shop", Seq: 1}, 0), 1000)
	for extra, want := range map[string]bool{"": false, "bearer": true} {
		if c := start(t, client.Options{Token: "bearer", ExtraSecret: extra}, streamtest.Start(t, 1)); c.reads(text) != want {
			t.Errorf("with the extra secret %q, it is read: %v", extra, !want)
		}
	}
}

func TestAnOutsiderBehindAProxyThatHidesIt(t *testing.T) {
	c := start(t, client.Options{}, streamtest.Start(t, 1))
	earlier := c.Past(c.Emit(t.Context(), "parcel", "P2", "cleared"))
	for _, caller := range []struct {
		header http.Header
		plain  bool
	}{
		{http.Header{}, false},
		{http.Header{client.HeaderName: {c.Text(earlier, client.Anyone)}}, false},
		{http.Header{client.HeaderName: {earlier.String()}}, true},
		{http.Header{"Rove-Stream": {"call"}}, true},
	} {
		request, reply := httptest.NewRequest(http.MethodPost, "/", nil), httptest.NewRecorder()
		request.RemoteAddr, request.Header = "10.0.0.1:1", caller.header
		c.Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { c.Emit(r.Context(), "parcel", "P1", "paid") })).ServeHTTP(reply, request)
		if text := reply.Header().Get(client.HeaderName); shows(text, "P1") != caller.plain || !c.reads(text) {
			t.Errorf("a caller with %v got %q", caller.header, text)
		}
	}
}
