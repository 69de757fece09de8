package roveotel_test

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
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
	"rove.example/rove/internal/verify/known"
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

func TestAnEmptyCarrierChangesNothing(t *testing.T) {
	ctx := client.Fork(t.Context())
	for _, carrier := range []propagation.TextMapCarrier{propagation.MapCarrier{}, propagation.HeaderCarrier{}} {
		if roveotel.Propagator(nil).Extract(ctx, carrier) != ctx {
			t.Errorf("an empty %T gave a new context", carrier)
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

func TestACarrierThatIsUsedAgainOrdersNothing(t *testing.T) {
	rove, carrier := newClient(t), propagation.MapCarrier{}
	injected(rove.Emit(t.Context(), "parcel", "P1", "cleared"), rove, carrier)
	if latest := injected(rove.Emit(t.Context(), "parcel", "P2", "cleared"), rove, carrier).Latest("parcel", "P1"); len(latest) > 0 {
		t.Errorf("the second message follows %v", latest)
	}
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

func TestInjectKeepsAStoredToken(t *testing.T) {
	producer, relay := newClient(t), newClient(t)
	stored := producer.Past(producer.Emit(t.Context(), "parcel", "P1", "cleared"))
	carrier := propagation.MapCarrier{"rove-context": stored.String()}
	ctx := relay.Emit(t.Context(), "parcel", "P2", "relayed")
	for attempt := range 4 {
		if attempt > 1 {
			carrier = maps.Clone(carrier)
		}
		past := injected(ctx, relay, carrier)
		if len(past.Latest("parcel", "P2")) != 1 {
			t.Fatal("the relay's own event was not carried")
		}
		if got, want := past.Latest("parcel", "P1"), stored.Latest("parcel", "P1"); !slices.Equal(got, want) {
			t.Errorf("attempt %d follows %v, want %v", attempt, got, want)
		}
	}
}

// An outbox's poller publishes the fields that a handler of the same process has stored.
func TestInjectMarksTheKeysOfItsOwnStoredToken(t *testing.T) {
	rove, row := newClient(t), propagation.MapCarrier{}
	injected(rove.Emit(t.Context(), "parcel", "P1", "cleared"), rove, row)
	ctx, message := rove.Emit(t.Context(), "parcel", "P2", "relayed"), maps.Clone(row)
	injected(ctx, rove, message)
	past := injected(ctx, rove, message) // a retry
	for key, want := range map[string]bool{"P1": true, "P2": false, "P3": false} {
		if got := past.Latest("parcel", key); slices.Contains(got, causal.Lost) != want {
			t.Errorf("%s follows %v", key, got)
		}
	}
}

func TestMarksDoNotPileUpInFieldsThatAreUsedAgain(t *testing.T) {
	rove, fields := newClient(t), propagation.MapCarrier{}
	var past client.Token
	for i := range 10 {
		fields = maps.Clone(fields)
		past = injected(rove.Emit(t.Context(), "parcel", fmt.Sprint("P", i), "cleared"), rove, fields)
	}
	for i := range 8 {
		if got := past.Latest("parcel", fmt.Sprint("P", i)); len(got) > 0 {
			t.Errorf("P%d follows %v", i, got)
		}
	}
	if got := past.Latest("parcel", "P9"); len(got) != 1 || got[0] == causal.Lost {
		t.Errorf("the message's own key follows %v", got)
	}
}

func TestACarrierThatHasLongBeenIdleOrdersNothing(t *testing.T) {
	rove, carrier := newClient(t), propagation.MapCarrier{}
	injected(rove.Emit(t.Context(), "parcel", "P1", "cleared"), rove, carrier)
	ctx := rove.Emit(t.Context(), "parcel", "P2", "cleared")
	for range 40_000 {
		roveotel.PlainPropagator(rove).Inject(ctx, propagation.MapCarrier{})
	}
	if latest := injected(ctx, rove, carrier).Latest("parcel", "P1"); len(latest) > 0 {
		t.Errorf("the second message follows %v", latest)
	}
}

func TestAFlowWithNoPastMarksWhatItsCarrierHadLast(t *testing.T) {
	rove, carrier := newClient(t), propagation.MapCarrier{}
	paid := injected(rove.Emit(t.Context(), "parcel", "P1", "paid"), rove, carrier).Latest("parcel", "P1")
	if got := injected(t.Context(), rove, maps.Clone(carrier)).Latest("parcel", "P1"); !slices.Equal(got, paid) {
		t.Errorf("a stored copy follows %v, want %v", got, paid)
	}
	for range 2 {
		if got := injected(t.Context(), rove, carrier).Latest("parcel", "P1"); !slices.Equal(got, []client.ID{causal.Lost}) {
			t.Errorf("the second message follows %v, want a mark", got)
		}
	}
	if got := injected(rove.Emit(t.Context(), "parcel", "P2", "paid"), rove, carrier).Latest("parcel", "P1"); len(got) > 0 {
		t.Errorf("the third message follows %v", got)
	}
}

func TestCopiedFieldsOfAnEarlierMessageOrderNothing(t *testing.T) {
	rove, fields := newClient(t), propagation.MapCarrier{}
	paid := injected(rove.Emit(t.Context(), "parcel", "P1", "paid"), rove, fields).Latest("parcel", "P1")
	sendCopy := func(ctx context.Context) error {
		if slices.Equal(injected(ctx, rove, maps.Clone(fields)).Latest("parcel", "P1"), paid) {
			return errors.New("the second message follows the first one's payment")
		}
		return nil
	}
	known.Bug(t, sendCopy(t.Context()))
	ctx := rove.Emit(t.Context(), "parcel", "P2", "cleared")
	for range 40_000 {
		roveotel.PlainPropagator(rove).Inject(ctx, propagation.MapCarrier{})
	}
	known.Bug(t, sendCopy(ctx))
}
