// Package httpapi serves a node's HTTP interface over a Backend.
package httpapi

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"net/http"
	"net/http/pprof"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/clientproto"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/server/access"
	"rove.example/rove/internal/server/ingest"
	"rove.example/rove/internal/spool/agent"
	"rove.example/rove/internal/storage/store"
	"rove.example/rove/internal/storage/tracelog"
	"rove.example/rove/internal/sys/fdlimit"
	"rove.example/rove/internal/sys/poll"
)

const (
	readyPath    = "/readyz"
	eventsPath   = "/v1/events"
	verdictsPath = "/v1/verdicts"
	holdPath     = "/v1/verdicts/hold"
	newestPath   = "/v1/verdicts/newest"
	searchPath   = "/v1/verdicts/search"
	summaryPath  = "/v1/verdicts/summary"
	removePath   = "/v1/cluster/remove"
	withdrawPath = "/v1/rules/withdraw"
	clusterPath  = "/v1/cluster"
)

// Options configure a Server. All but Poller are optional.
type Options struct {
	// Poller reads the client libraries' streams. With TLS, the listener under it must be a poll.Listener.
	Poller *poll.Poller
	// Tokens guard every call but /readyz.
	Tokens *access.Tokens
	// Listen is the address as it was given. With no Tokens, calls for other sites' names are refused.
	Listen string
	// Secrets is shown in the metrics.
	Secrets *access.Secrets
	Trace   *tracelog.Split
	// Untraced, if set, says how long ago the oldest event arrived that Trace may yet get.
	Untraced func(context.Context) (time.Duration, error)
	// TraceSent, if set, has Trace get the events of a key whose commits are under way.
	TraceSent func(ctx context.Context, key string)
	Store     *store.Store // only for its metrics
	// Loader is the one with which the node compiles its rules.
	Loader *rules.Loader
	// Usage, if set, says how full the disk is.
	Usage func() cluster.Usage
	// Disk, if set, says the same for an operator.
	Disk    func() *schema.Disk
	Log     *slog.Logger
	Version string
	// Lasting bounds the connections that may stay open. Any other gets one call that is no stream.
	Lasting fdlimit.Ceiling
	// RingBytes bounds the records that the node has read from rings and pumps, and that have no answer.
	RingBytes int
	// Retain is how long repeats are recognised. Senders are told, so that they give up sooner.
	Retain time.Duration
}

// Server is the HTTP interface. It sets its own deadlines on bodies and
// streams, so the http.Server around it must have no read or write timeout.
type Server struct {
	backend Backend
	options Options
	log     *slog.Logger
	origins http.CrossOriginProtection
	mux     *http.ServeMux
	// readerTimeout is how long a caller may leave an answer or a stream of verdicts unread.
	readerTimeout time.Duration

	ctx     context.Context // ends at Close
	cancel  context.CancelFunc
	closing sync.Mutex // orders spawn and Close
	running sync.WaitGroup

	dearCalls
	finding   atomic.Int32
	followers atomic.Int64
	overdue   atomic.Int64 // see admitOverdue
	stalls    stalls

	archivers archivers

	ingest   *ingest.Server
	rings    *agent.Agent
	drained  []agent.Place
	seen     *seenTypes
	drops    dropCounter
	greeted  greetedStreams
	deciding decidingFrame
	stats    statsCache
	counts   countsCache
	flagged  flaggedKeys
	metrics  *metrics
	compiled recentRules
	covered  coverageCache
}

// New returns a server, and registers its topics with the backend.
func New(b Backend, o Options) *Server {
	s := &Server{
		backend: b, options: o, log: o.Log, mux: http.NewServeMux(),
		seen: newSeenTypes(), readerTimeout: time.Minute, dearCalls: newDearCalls(), archivers: archivers{readAt: map[uint64]time.Time{}},
	}
	if s.log == nil {
		s.log = slog.New(slog.DiscardHandler)
	}
	s.options.Loader = cmp.Or(o.Loader, new(rules.Loader))
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.ingest = ingest.New(s.ctx, streamNode{b, s}, o.Poller, s.log)
	s.rings = agent.Within(s.ctx, s.log, agent.Budget{Memory: o.RingBytes, Files: fdlimit.ForRings})
	s.metrics = newMetrics()
	s.addRoutes()
	b.Handle(statsTopic, s.answerStats)
	b.Handle(prepareTopic, s.answerPrepare)
	b.Handle(traceTopic, s.answerTrace)
	b.Handle(tailTopic, s.answerTail)
	b.Handle(flaggedTopic, s.answerFlagged)
	if o.Trace != nil {
		s.spawn(func() { o.Trace.Sift(s.ctx, s.pickFlagged) })
	}
	s.spawn(func() { s.seen.publish(s.ctx, b, s.log) })
	s.spawn(s.refreshGreetings)
	s.stalls.watch(s.ctx)
	return s
}

// methods gives a path's handler for each HTTP method.
type methods map[string]http.HandlerFunc

func (s *Server) addRoutes() {
	for path, handlers := range s.routes() {
		for method, handler := range handlers {
			s.mux.Handle(method+" "+path, handler)
		}
		allowed := strings.Join(slices.Sorted(maps.Keys(handlers)), ", ")
		s.mux.HandleFunc(path, func(w http.ResponseWriter, r *http.Request) {
			w.Header().Set("Allow", allowed)
			s.refuse(w, r, refusal(schema.MethodNotAllowed, "this path takes only %s", allowed))
		})
	}
	s.mux.HandleFunc("/debug/pprof/", pprof.Index)
	s.mux.HandleFunc("/debug/pprof/profile", pprof.Profile)
	s.mux.HandleFunc("/debug/pprof/symbol", pprof.Symbol)
	s.mux.HandleFunc("/debug/pprof/trace", pprof.Trace)
	s.mux.HandleFunc("/", func(w http.ResponseWriter, r *http.Request) {
		s.refuse(w, r, refusal(schema.NotFound, "no such path: GET /v1/openapi.yaml lists the calls"))
	})
}

// routes lists the calls. openapi.yaml describes each of them.
func (s *Server) routes() map[string]methods {
	const get, post, put = http.MethodGet, http.MethodPost, http.MethodPut
	return map[string]methods{
		eventsPath:                    {post: s.postEvents},
		clientproto.Path:              {get: s.getStream},
		verdictsPath:                  {get: s.whileAuthorized(s.getVerdicts), post: s.whileAuthorized(s.getVerdicts)},
		holdPath:                      {post: s.postHold},
		newestPath:                    {get: s.asFinding(s.getNewest)},
		searchPath:                    {get: s.asFinding(s.getSearch)},
		summaryPath:                   {get: s.asFinding(s.getSummary)},
		resolvePath:                   {post: s.asChange(s.postResolve)},
		tokenPath:                     {get: s.asJSON(s.getToken)},
		monitorsPath:                  {get: s.asJSON(s.getMonitor)},
		rulesPath:                     {get: s.getRuleSet, put: s.asChange(s.putRuleSet)},
		ruleSetsPath:                  {get: s.asJSON(s.getRuleSets)},
		ruleSetPath:                   {get: s.getRuleSet, put: s.asChange(s.putRuleSet), http.MethodDelete: s.asChange(s.putRuleSet)},
		ruleSetPath + "/history":      {get: s.asJSON(s.getRuleSetHistory)},
		"/v1/rules/status":            {get: s.asJSON(s.getRulesStatus)},
		"/v1/rules/confirm":           {post: s.asChange(s.postConfirmRules)},
		"/v1/rules/versions":          {get: s.asJSON(s.getRulesVersions)},
		connectorsPath:                {get: s.asJSON(s.getConnectors), post: s.asChange(s.postConnector)},
		connectorCursorsPath:          {post: s.asChange(s.postCursors)},
		withdrawPath:                  {post: s.asChange(s.postWithdraw)},
		clusterPath:                   {get: s.asJSON(s.getCluster)},
		"/v1/cluster/stats":           {get: s.asJSON(s.getClusterStats)},
		"/v1/cluster/recover":         {post: s.asChange(s.postRecover)},
		"/v1/cluster/restored":        {post: s.asChange(s.postRestored)},
		"/v1/cluster/stop-marking":    {post: s.asChange(s.postStopMarking)},
		backupPath + "view":           {get: s.getBackupView},
		backupPath + "shards/{shard}": {get: s.getBackupShard},
		schema.ArchiveNodesPath:       {get: s.asJSON(s.getArchiveNodes)},
		schema.ArchiveEventsPath:      {post: s.postArchiveEvents},
		schema.ArchiveRulesPath:       {get: s.asJSON(s.getArchiveRules)},
		"/v1/drop-filters":            {get: s.asJSON(s.getDropFilters)},
		"/v1/drop-filters/end":        {post: s.asChange(s.postEndDropFilter)},
		removePath:                    {post: s.asChange(s.postRemove)},
		"/v1/cluster/finalize":        {post: s.asChange(s.postFinalize)},
		"/v1/openapi.yaml":            {get: getOpenAPI},
		"/metrics":                    {get: s.getMetrics},
		readyPath:                     {get: s.asJSON(s.getReady)},
	}
}

// ServeHTTP checks who is calling, and routes the call.
func (s *Server) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	defer s.survive(func() { panic(http.ErrAbortHandler) })
	switch err := s.authorize(r); {
	case isPage(r) && s.isMeant(r):
		s.getPage(w, r)
	case err != nil:
		s.refuse(w, r, err)
	case s.origins.Check(r) != nil:
		// With no token, any page in the user's browser could otherwise post to a node on loopback.
		s.refuse(w, r, refusal(schema.Forbidden, "a page from another origin may not change anything"))
	default:
		s.route(w, r)
	}
}

// survive is deferred by whatever serves a call. It logs a panic, and then ends only that call.
func (s *Server) survive(end func()) {
	if cause := recover(); cause != nil {
		ingest.LogPanic(s.log, cause)
		end()
	}
}

func (s *Server) route(w http.ResponseWriter, r *http.Request) {
	if s.archivers.shut.Load() && (r.URL.Path == eventsPath || r.URL.Path == clientproto.Path) {
		panic(http.ErrAbortHandler)
	}
	r, err := decoded(r)
	if err != nil {
		w.Header().Set("Accept-Encoding", "gzip")
		s.refuse(w, r, err)
		return
	}
	if err := checkCall(r); err != nil {
		s.refuse(w, r, err)
		return
	}
	// net/http ends the context when the caller stops writing, but one that only shuts its sending side still waits for its answer.
	// Every wait has a limit of its own, and a stream notices a caller that has gone when it next writes.
	ctx, cancel := context.WithCancel(context.WithoutCancel(r.Context()))
	defer cancel()
	r = r.WithContext(context.WithValue(ctx, silenceKey{}, r.Context().Done()))
	if r.URL.Path != eventsPath && r.URL.Path != clientproto.Path {
		w = &patientWriter{ResponseWriter: w, server: s, socket: connectionOf(r).socket}
	}
	if r.Method == http.MethodHead {
		w = headWriter{w, cancel}
	}
	if (r.Method == http.MethodGet || r.Method == http.MethodHead) && strings.HasPrefix(r.URL.Path, monitorsPath) {
		s.asJSON(s.getMonitor)(w, r) // the router would take parts of a name for steps in the path, and redirect to another key
		return
	}
	s.mux.ServeHTTP(w, r)
}

// headWriter ends a HEAD call when its answer's body begins, since a stream would never end by itself.
type headWriter struct {
	http.ResponseWriter
	end context.CancelFunc
}

// Write implements http.ResponseWriter.
func (w headWriter) Write(p []byte) (int, error) {
	defer w.end()
	return w.ResponseWriter.Write(p)
}

// Unwrap serves http.ResponseController.
func (w headWriter) Unwrap() http.ResponseWriter { return w.ResponseWriter }

// submit is the one way in for valid events.
func (s *Server) submit(standing *Standing, b request.Batch) {
	s.seen.notice(standing, b.Events)
	if !s.archivers.shut.Load() { // after that, the sender's connection is about to be cut
		s.backend.Submit(b)
	}
}

// spawn runs f in a goroutine that Close waits for. After Close it only returns false.
func (s *Server) spawn(f func()) bool {
	s.closing.Lock()
	defer s.closing.Unlock()
	if s.ctx.Err() != nil {
		return false
	}
	s.running.Go(f)
	return true
}

// Close ends verdict streams. Event streams and the express lane get a second at most for their last answers.
// Call it before http.Server.Shutdown, which would wait for the verdict streams.
func (s *Server) Close() {
	s.closing.Lock()
	s.cancel()
	s.closing.Unlock()
	s.running.Wait()
}

// Tick is due at each of the node's, and is given the beat as in ingest.Server.SetBeat.
func (s *Server) Tick(period time.Duration, at time.Time) {
	s.ingest.SetBeat(period, at)
	s.rings.SetBeat(period, at)
	s.stalls.showLife()
}
