package roveotel_test

import (
	"context"
	"encoding/base64"
	"io"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"

	"go.opentelemetry.io/otel/propagation"

	"rove.example/rove/client"
	"rove.example/rove/contrib/roveotel"
	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/streamtest"
)

const rules = `
entity: parcel
rules:
  - {name: there, when: paid, require: cleared}
  - {name: back, when: released, require: cleared -> paid}
`

func TestMessagesCarryOrder(t *testing.T) {
	for _, carrier := range []propagation.TextMapCarrier{propagation.MapCarrier{}, propagation.HeaderCarrier{}} {
		fleet := localtest.NewFleet(t, rules)
		producer, consumer := fleet.Client(), fleet.Client()
		both := propagation.NewCompositeTextMapPropagator(propagation.TraceContext{}, roveotel.Propagator(producer))
		both.Inject(producer.Emit(t.Context(), "parcel", "P1", "cleared"), carrier)
		consumer.Emit(roveotel.Propagator(consumer).Extract(t.Context(), carrier), "parcel", "P1", "paid")
		producer.Emit(t.Context(), "parcel", "P1", "released")
		fleet.Want("P1", verdict.Satisfied, "there")
		fleet.Want("P1", verdict.Violated, "back") // a propagator goes one way
	}
}

func TestATokenPassesOpenTelemetrysOwnBaggage(t *testing.T) {
	t.Setenv("ROVE_BAGGAGE_HOSTS", "*")
	fleet := localtest.NewFleet(t, rules)
	caller, consumer, message := fleet.Client(), fleet.Client(), propagation.MapCarrier{}
	between := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		propagation.Baggage{}.Inject(propagation.Baggage{}.Extract(r.Context(), propagation.HeaderCarrier(r.Header)), message)
	}))
	defer between.Close()
	ctx := caller.Emit(t.Context(), "parcel", "P1", "cleared")
	request := httptest.NewRequestWithContext(ctx, http.MethodGet, between.URL, nil)
	request.Header["Baggage"] = []string{"rove=stale", "tenant=7"}
	response, err := caller.Transport(nil).RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	if got := message["baggage"]; !strings.Contains(got, "tenant=7") || strings.Contains(got, "=stale") {
		t.Errorf("the baggage is %q", got)
	}
	consumer.Emit(roveotel.Propagator(consumer).Extract(t.Context(), message), "parcel", "P1", "paid")
	caller.Emit(ctx, "parcel", "P1", "released")
	fleet.Want("P1", verdict.Satisfied, "there")
	fleet.Want("P1", verdict.Inconclusive, "back")
}

// Tracing middleware often sits inside rove's, and must not cut the way back.
func TestInsideTheMiddleware(t *testing.T) {
	fleet := localtest.NewFleet(t, rules)
	caller, callee := fleet.Client(), fleet.Client()
	server := httptest.NewServer(callee.Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		callee.Emit(roveotel.Propagator(callee).Extract(r.Context(), propagation.HeaderCarrier(r.Header)), "parcel", "P1", "paid")
	})))
	defer server.Close()
	ctx := caller.Emit(t.Context(), "parcel", "P1", "cleared")
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, server.URL, nil)
	if err != nil {
		t.Fatal(err)
	}
	response, err := caller.Transport(nil).RoundTrip(request)
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	caller.Emit(ctx, "parcel", "P1", "released")
	fleet.Want("P1", verdict.Satisfied, "there", "back")
}

func TestCarriersShowNoNames(t *testing.T) {
	rove := newClient(t)
	ctx := rove.Emit(t.Context(), "parcel", "KP1000", "cleared")
	shown := func(p propagation.TextMapPropagator) string {
		carrier := propagation.MapCarrier{}
		p.Inject(ctx, carrier)
		data, _ := base64.RawURLEncoding.DecodeString(carrier["rove-context"][3:])
		return string(data)
	}
	for _, name := range []string{"parcel", "KP1000", "depot"} {
		if strings.Contains(shown(roveotel.Propagator(rove)), name) || !strings.Contains(shown(roveotel.PlainPropagator(rove)), name) {
			t.Errorf("only the plain propagator should show %q", name)
		}
	}
}

func newClient(t *testing.T) *client.Client {
	t.Helper()
	rove, err := client.New(client.Options{Name: "depot", Nodes: []string{streamtest.Start(t, 1).URL}})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = rove.Close(context.Background()) })
	return rove
}

// injected puts ctx's past in a carrier, and returns what a receiver then follows.
func injected(ctx context.Context, rove *client.Client, carrier propagation.MapCarrier) client.Token {
	p := roveotel.PlainPropagator(rove)
	p.Inject(ctx, carrier)
	return rove.Past(p.Extract(context.Background(), carrier))
}

func TestARelayThatExtractsIsNotMarked(t *testing.T) {
	producer, relay, carrier := newClient(t), newClient(t), propagation.MapCarrier{}
	injected(producer.Emit(t.Context(), "parcel", "P1", "cleared"), producer, carrier)
	ctx := relay.Emit(roveotel.PlainPropagator(relay).Extract(t.Context(), carrier), "parcel", "P1", "relayed")
	got, relayed := injected(ctx, relay, carrier).Latest("parcel", "P1"), relay.Past(ctx).Latest("parcel", "P1")[0]
	if !slices.Contains(got, relayed) || slices.Contains(got, causal.Lost) {
		t.Errorf("the message follows %v, want %v and no mark", got, relayed)
	}
}

// The old token may be a stored message's, which the new one must follow, or be left over, which it must not.
func TestInjectMakesTheKeysOfAnOldTokenUnsure(t *testing.T) {
	rove := newClient(t)
	for writer, by := range map[string]*client.Client{"this process": rove, "another": newClient(t)} {
		for work, ctx := range map[string]context.Context{"no past": t.Context(), "a past": rove.Emit(t.Context(), "parcel", "P2", "relayed")} {
			for _, copies := range []bool{false, true} {
				carrier := propagation.MapCarrier{}
				if injected(by.Emit(t.Context(), "parcel", "P1", "cleared"), by, carrier); copies {
					carrier = maps.Clone(carrier)
				}
				for range 2 { // the second is a retry
					past := injected(ctx, rove, carrier)
					if !slices.Equal(past.Latest("parcel", "P1"), []client.ID{causal.Lost}) || len(past.Latest("parcel", "P3")) > 0 ||
						!slices.Equal(past.Latest("parcel", "P2"), client.TokenOf(ctx).Latest("parcel", "P2")) {
						t.Errorf("over a token of %s, work with %s gives %v", writer, work, past)
					}
				}
			}
		}
	}
}

func TestInjectingAFlowAgainMarksNothing(t *testing.T) {
	rove, carrier := newClient(t), propagation.MapCarrier{}
	ctx := rove.Emit(t.Context(), "parcel", "P1", "cleared")
	injected(ctx, rove, carrier)
	if got := injected(rove.Emit(ctx, "parcel", "P1", "paid"), rove, carrier); got != client.TokenOf(ctx) {
		t.Errorf("the second message follows %v", got.Latest("parcel", "P1"))
	}
}

func TestAMessageWithNoTokenHasItsOwnFlow(t *testing.T) {
	fleet := localtest.NewFleet(t, rules)
	consumer, other := fleet.Client(), fleet.Client()
	for key, loop := range map[string]context.Context{"P1": t.Context(), "P2": client.Fork(t.Context())} {
		first := roveotel.Propagator(consumer).Extract(loop, propagation.MapCarrier{})
		consumer.Emit(first, "parcel", key, "cleared")
		consumer.Emit(first, "parcel", key+"-raced", "cleared")
		other.Emit(first, "parcel", key, "paid")
		other.Emit(roveotel.Propagator(consumer).Extract(loop, propagation.MapCarrier{}), "parcel", key+"-raced", "paid")
		fleet.Want(key, verdict.Satisfied, "there")
		fleet.Want(key+"-raced", verdict.Violated, "there")
	}
}

func TestExtractInsideTheMiddlewareMakesNoEcho(t *testing.T) {
	var rove *client.Client
	for _, cloned := range []bool{false, true} {
		request, response := httptest.NewRequestWithContext(t.Context(), http.MethodPost, "/", nil), httptest.NewRecorder()
		request.RemoteAddr = "127.0.0.1:1"
		request.Header.Set("Rove-Stream", "keeps")
		request.Header.Set(client.HeaderName, causal.Token{}.With("parcel", "P1", client.ID{Source: "shop", Seq: 1}, 0).String())
		rove.Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
			if cloned {
				r = r.Clone(r.Context())
			}
			roveotel.Propagator(rove).Extract(r.Context(), propagation.HeaderCarrier(r.Header))
		})).ServeHTTP(response, request)
		if token := response.Header().Get(client.HeaderName); token != "" {
			t.Errorf("the response has the token %q", token)
		}
	}
}

func TestExtractInsideTheMiddlewareLeavesAnUploadsReaderSure(t *testing.T) {
	fleet := localtest.NewFleet(t, rules)
	caller, callee, ctx := fleet.Client(), fleet.Client(), client.Fork(t.Context())
	server := httptest.NewServer(callee.Middleware(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		extracted := roveotel.Propagator(callee).Extract(r.Context(), propagation.HeaderCarrier(r.Header))
		_, _ = io.Copy(io.Discard, r.Body)
		callee.Emit(extracted, "parcel", "P1", "paid")
	})))
	defer server.Close()
	body, upload := io.Pipe()
	go func() {
		defer upload.Close()
		_, _ = io.WriteString(upload, "clearing")
		caller.Emit(ctx, "parcel", "P1", "cleared")
		_, _ = io.WriteString(upload, "cleared")
	}()
	response, err := caller.Transport(nil).RoundTrip(httptest.NewRequestWithContext(ctx, http.MethodPost, server.URL, body))
	if err != nil {
		t.Fatal(err)
	}
	response.Body.Close()
	fleet.Want("P1", verdict.Satisfied, "there")
}
