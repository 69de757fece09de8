package otlp

import (
	"compress/gzip"
	"context"
	"crypto/subtle"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"mime"
	"net"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/connect/delivery"
	"rove.example/rove/internal/tools/connect/mapping"
	"rove.example/rove/internal/tools/replay"
)

const (
	jsonType, protoType = "application/json", "application/x-protobuf"

	// maxBodies are read and mapped at once, each of at most maxBodyBytes once it is decompressed.
	maxBodies    = 8
	maxBodyBytes = 16 << 20
	// exportTimeout is under the 10 s for which SDKs wait.
	exportTimeout = 8 * time.Second
)

// receiver serves OTLP over HTTP.
type receiver struct {
	*Source
	out   *delivery.Outlet
	stop  context.CancelFunc
	turns chan struct{}
	taken atomic.Int64 // spans

	unshared prometheus.Counter
	warned   rate.Sometimes
}

// refusal is a failure that an exporter should not retry.
type refusal struct {
	status int
	error
}

// Run takes spans until ctx ends.
func (s *Source) Run(ctx context.Context, out *delivery.Outlet) error {
	if _, err := out.Announce(ctx, s.Connector()); err != nil {
		return err
	}
	listener, err := net.Listen("tcp", s.listen)
	if err != nil {
		return err
	}
	if s.tls != nil {
		listener = tls.NewListener(listener, s.tls)
	}
	var running sync.WaitGroup
	defer running.Wait()
	serving, stop := context.WithCancel(ctx)
	defer stop()
	r := &receiver{
		Source: s, out: out, stop: stop, turns: make(chan struct{}, maxBodies), warned: rate.Sometimes{Interval: delivery.WarnInterval},
		unshared: out.Counter("unshared_spans_total", "Spans whose skeletons did not reach their trace's peer."),
	}
	mux, client := http.NewServeMux(), &http.Client{Timeout: postTimeout, Transport: &http.Transport{TLSClientConfig: s.tls}}
	defer client.CloseIdleConnections()
	mux.Handle("POST /v1/traces", r.handle(r.takeSpans))
	for _, p := range s.peers {
		running.Go(func() { r.forward(serving, client, p) })
	}
	mux.Handle("POST "+skeletonsPath+"{name}", r.handle(r.takeSkeletons))
	server := &http.Server{Handler: mux, ReadTimeout: exportTimeout, IdleTimeout: 2 * time.Minute, ErrorLog: slog.NewLogLogger(out.Log.Handler(), slog.LevelDebug)}
	running.Go(func() {
		<-serving.Done()
		_ = server.Shutdown(context.Background()) // each request has a timeout
	})
	out.Log.Info("taking spans", "address", listener.Addr().String())
	server.BaseContext = func(net.Listener) context.Context { return ctx }
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return ctx.Err()
}

// taker acts on a body, and returns what the answer must wait for.
type taker func(request *http.Request, body []byte, isProto bool) ([]<-chan struct{}, error)

func (r *receiver) handle(take taker) http.HandlerFunc {
	return func(w http.ResponseWriter, request *http.Request) {
		ctx, cancel := context.WithTimeout(request.Context(), exportTimeout)
		defer cancel()
		format, _, _ := mime.ParseMediaType(request.Header.Get("Content-Type"))
		awaited, err := r.admit(request.WithContext(ctx), format, take)
		for _, done := range awaited {
			select {
			case <-done:
			case <-ctx.Done():
				err = ctx.Err()
			}
		}
		if refused, ok := errors.AsType[refusal](err); ok {
			r.warned.Do(func() { r.out.Log.Warn("an export was refused", "from", request.RemoteAddr, "cause", err) })
			http.Error(w, err.Error(), refused.status)
		} else if err != nil {
			http.Error(w, "the cluster has not acknowledged all events: send them again", http.StatusServiceUnavailable)
		} else if w.Header().Set("Content-Type", format); format == jsonType {
			_, _ = io.WriteString(w, "{}") // an exporter that misses this repeats its spans
		}
	}
}

func (r *receiver) admit(request *http.Request, format string, take taker) ([]<-chan struct{}, error) {
	if r.token != "" && subtle.ConstantTimeCompare([]byte(request.Header.Get("Authorization")), []byte("Bearer "+r.token)) != 1 {
		return nil, refusal{http.StatusUnauthorized, errors.New("the header Authorization lacks this connector's bearer token")}
	}
	if r.token == "" && !schema.IsOwnHost(request.Host, r.listen) {
		return nil, refusal{http.StatusForbidden, errors.New("a connector with no token answers only to its address, or to localhost")}
	}
	if format != jsonType && format != protoType {
		return nil, refusal{http.StatusUnsupportedMediaType, errors.New("the Content-Type must be " + protoType + " or " + jsonType)}
	}
	select {
	case r.turns <- struct{}{}:
		defer func() { <-r.turns }()
	case <-request.Context().Done():
		return nil, request.Context().Err()
	}
	body, err := readBody(request)
	if err != nil {
		return nil, err
	}
	return take(request, body, format == protoType)
}

func readBody(request *http.Request) (body []byte, err error) {
	var plain io.Reader = request.Body
	switch encoding := request.Header.Get("Content-Encoding"); encoding {
	case "gzip":
		plain, err = gzip.NewReader(plain)
	case "", "identity":
	default:
		return nil, refusal{http.StatusUnsupportedMediaType, fmt.Errorf("the Content-Encoding %.20q is not gzip", encoding)}
	}
	if err == nil {
		body, err = io.ReadAll(io.LimitReader(plain, maxBodyBytes+1))
	}
	if _, slow := errors.AsType[net.Error](err); err != nil && !slow {
		err = refusal{http.StatusBadRequest, err}
	} else if len(body) > maxBodyBytes {
		err = refusal{http.StatusRequestEntityTooLarge, fmt.Errorf("the body is over %d bytes: export smaller batches", maxBodyBytes)}
	}
	return body, err
}

func (r *receiver) takeSpans(request *http.Request, body []byte, isProto bool) (awaited []<-chan struct{}, err error) {
	spans, err := replay.ReadOTLP(body, isProto)
	if err != nil {
		return nil, refusal{http.StatusBadRequest, fmt.Errorf("the body is not an export of traces: %w", err)}
	}
	if over := int(r.taken.Add(int64(len(spans)))) - r.out.Preview; r.out.Preview > 0 && over >= 0 {
		spans = spans[:max(len(spans)-over, 0)]
		defer r.stop()
	}
	r.out.Records.Add(float64(len(spans)))
	var mapper mapping.Mapper
	var skeletons []*skeleton
	batch := delivery.NewBatch()
	for i, span := range spans {
		k, failure := r.translate(&mapper, span, func(e *event.Event) { batch.Add(e, false) })
		if failure != nil {
			at := span.Skeleton()
			r.out.Reject(fmt.Sprintf("%.80s", at.Trace+"/"+at.Span), failure, span.Content())
		}
		if k != nil {
			skeletons = append(skeletons, k)
		}
		if batch.Full() || i == len(spans)-1 {
			if err := r.out.Send(request.Context(), batch); err != nil {
				return nil, err
			}
			awaited, batch = append(awaited, batch.Done()), delivery.NewBatch()
		}
	}
	if r.out.Preview == 0 {
		r.share(skeletons)
	}
	r.out.SyncRejects()
	return awaited, nil
}

func (r *receiver) takeSkeletons(request *http.Request, body []byte, _ bool) ([]<-chan struct{}, error) {
	i := slices.IndexFunc(r.peers, func(p *peer) bool { return p.name == request.PathValue("name") })
	if i < 0 {
		return nil, refusal{http.StatusConflict, errors.New("the sender has other peers than this connector")}
	}
	var skeletons []*skeleton
	if json.Unmarshal(body, &skeletons) != nil || slices.ContainsFunc(skeletons, isDamaged) {
		return nil, refusal{http.StatusBadRequest, errors.New("the body is not a list of skeletons")}
	}
	r.add(r.peers[i].name, skeletons)
	return nil, nil
}

func isDamaged(k *skeleton) bool {
	return k == nil || !k.Valid() || slices.ContainsFunc(k.Links, func(m replay.Moment) bool { return !m.Valid() })
}
