package kit

import (
	"encoding/pem"
	"fmt"
	"io"
	"log"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"rove.example/rove/internal/model/verdict"
	rings "rove.example/rove/internal/spool/agent"
	"rove.example/rove/internal/spool/drain"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/tools/local"
	"rove.example/rove/internal/verify/localtest"
	"rove.example/rove/internal/verify/pgtest"
	"rove.example/rove/internal/verify/streamtest"
)

const schema = `
CREATE TABLE scans (key text, type text);
CREATE TABLE deferred_scans (key text, type text);
CREATE FUNCTION scanned() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN PERFORM rove.emit('parcel', NEW.key, NEW.type); RETURN NULL; END $$;
CREATE TRIGGER scanned AFTER INSERT ON scans FOR EACH ROW EXECUTE FUNCTION scanned();
CREATE CONSTRAINT TRIGGER scanned AFTER INSERT ON deferred_scans DEFERRABLE INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION scanned();
CREATE TABLE checked_at_commit (id text UNIQUE DEFERRABLE INITIALLY DEFERRED);`

// orderRules has a rule for each pair of a key's events, so the verdicts show the whole recorded order.
func orderRules() string {
	rules := "entity: parcel\nsettle: never\nrules:\n" // so that doubt shows as it was recorded
	for i := range keyEvents * keyEvents {
		if later, earlier := i/keyEvents, i%keyEvents; later != earlier {
			rules += fmt.Sprintf("  - {name: e%d-after-e%d, when: e%[1]d, require: e%[2]d}\n", later, earlier)
		}
	}
	return rules
}

// fleet is a real cluster, a plain gateway, and agents of each language, with wrappers and without.
type fleet struct {
	*testing.T
	nodes         []*local.Node
	gateway       string
	wrapped, bare [][]*agent // by language
}

func startFleet(t *testing.T, withDatabase bool) *fleet {
	f := &fleet{T: t, nodes: localtest.Start(t, orderRules()).Nodes}
	var urls []string
	for _, n := range f.nodes {
		urls = append(urls, n.URL)
	}
	gateway, env := startGateway(t)
	f.gateway = gateway
	if withDatabase {
		db := pgtest.StartFollowed(t, schema) // so an event that lacks its seal shows as a lost edge
		db.Relay(urls...)
		env = append(env, "KIT_DATABASE="+db.URL)
	}
	drained := "ROVE_SPOOL=" + startDrainer(t, urls)
	for _, l := range installed(t) {
		command := l.command(t)
		start := func(more ...string) *agent {
			urls = append(urls[1:], urls[0])
			return startAgent(t, command, slices.Concat(env, more, []string{"ROVE_URL=" + strings.Join(urls, ",")})...)
		}
		bare := start("KIT_BARE=1")
		f.wrapped, f.bare = append(f.wrapped, []*agent{start(drained), start(), start(drained)}), append(f.bare, []*agent{bare, bare, bare})
	}
	return f
}

// startDrainer returns a directory whose rings go to some nodes, the last one first.
func startDrainer(t *testing.T, nodes []string) (spool string) {
	var urls []*url.URL
	for _, node := range slices.Backward(nodes) {
		parsed, _ := url.Parse(node) // a node has given it
		urls = append(urls, parsed)
	}
	spool = streamtest.Spool(t)
	wait, err := rings.New(t.Context(), slog.New(slog.DiscardHandler)).Watch([]rings.Place{{Prefix: spool + "/"}}, rings.WithToken("", drain.NodesAt(urls, "", nil)))
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(wait)
	return spool
}

// startGateway serves /HOST/PATH over TLS and HTTP/2, for a caller that it names as an outsider, so that responses' tokens are sealed.
// With ?cut=N it ends the response by itself after N bytes. It also returns the settings by which agents trust it.
func startGateway(t *testing.T) (url string, env []string) {
	server := httptest.NewUnstartedServer(flushingHeaders(&httputil.ReverseProxy{
		FlushInterval: -1,
		ErrorLog:      log.New(io.Discard, "", 0),
		Rewrite: func(r *httputil.ProxyRequest) {
			host, path, _ := strings.Cut(r.In.URL.Path[1:], "/")
			r.Out.URL.Scheme, r.Out.URL.Host, r.Out.URL.Path = "http", host, "/"+path
			r.Out.Header.Set("X-Forwarded-For", "192.0.2.1")
		},
		ModifyResponse: func(r *http.Response) error {
			r.Header.Set("Content-Type", "text/plain") // or else it is guessed from whatever has come by then
			if cut, err := strconv.ParseInt(r.Request.URL.Query().Get("cut"), 10, 64); err == nil {
				r.Header.Del("Content-Length")
				r.Body = struct {
					io.Reader
					io.Closer
				}{io.LimitReader(r.Body, cut), r.Body}
			}
			return nil
		},
	}))
	server.EnableHTTP2 = true
	server.StartTLS()
	t.Cleanup(func() { server.CloseClientConnections(); server.Close() })
	authority := filepath.Join(t.TempDir(), "ca.pem")
	if err := os.WriteFile(authority, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: server.Certificate().Raw}), 0o600); err != nil {
		t.Fatal(err)
	}
	return server.URL, []string{"SSL_CERT_FILE=" + authority, "NODE_EXTRA_CA_CERTS=" + authority}
}

// flushingHeaders sends each header at once. A ReverseProxy leaves that to a timer, so an empty body gets a length only at times.
func flushingHeaders(next http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { next.ServeHTTP(headerFlusher{layer{w}}, r) })
}

type headerFlusher struct{ layer }

func (h headerFlusher) WriteHeader(status int) {
	h.layer.WriteHeader(status)
	_ = http.NewResponseController(h.layer).Flush() // the next write fails too
}

func (a *agent) behind(gateway string) string { return gateway + strings.TrimPrefix(a.url, "http:/") }

// run returns what the program has seen. Each seed has its own pair of languages.
func (f *fleet) run(p *program, seed int, agents [][]*agent) (seen []string, err error) {
	first, second := agents[seed%len(agents)], agents[seed/len(agents)%len(agents)]
	cast := [processes]*agent{first[0], second[1], first[2]}
	tokens := map[string]string{}
	for _, a := range p.actions {
		s := a.step
		switch {
		case a.message != "":
			s.Text = tokens[a.message]
		case a.gateway:
			s.Text = cast[a.callee].behind(f.gateway) + s.Text
		case s.Do == "call":
			s.Text = cast[a.callee].url + s.Text
		}
		r, err := cast[a.process].try(s)
		if err != nil {
			return nil, err
		}
		rolledBack := len(s.Steps) > 0 && s.Steps[len(s.Steps)-1].Do == "rollback"
		switch {
		case s.Do == "export":
			tokens[s.Name] = r.Value
		case a.racy:
		case (r.Error != "") != rolledBack:
			return nil, fmt.Errorf("%v gave %+v", s, r)
		default:
			seen = append(seen, fmt.Sprintf("%s %+v", s.Do, r))
		}
	}
	return seen, nil
}

func (p *program) String() string {
	var text strings.Builder
	for _, a := range p.actions {
		fmt.Fprintf(&text, "\nprocess %d, %v %s", a.process, a.step, a.message)
		if a.gateway {
			text.WriteString("through the gateway")
		}
	}
	return text.String()
}

// runAll runs a program for each seed, several at once, and each also with no wrappers. It calls halfway, if there is one, in their midst.
func (f *fleet) runAll(name string, count int, s style, halfway func()) []*program {
	programs, slots := make([]*program, count), make(chan struct{}, 8)
	var runs sync.WaitGroup
	for seed := 0; seed < count && !f.Failed(); seed++ {
		if slots <- struct{}{}; seed == count/2 && halfway != nil {
			halfway()
		}
		runs.Go(func() {
			defer func() { <-slots }()
			p := generate(name+strconv.Itoa(seed), uint64(seed), s)
			programs[seed] = p
			wrapped, err := f.run(p, seed, f.wrapped)
			bare, bareErr := f.run(generate("bare-"+p.name, uint64(seed), s), seed, f.bare)
			if err != nil || bareErr != nil {
				f.Errorf("with wrappers: %v; without: %v%v", err, bareErr, p)
			} else if !slices.Equal(wrapped, bare) {
				f.Errorf("with wrappers it saw\n%q\nand without\n%q%v", wrapped, bare, p)
			}
		})
	}
	if runs.Wait(); f.Failed() {
		f.FailNow()
	}
	return programs
}

// findings lists what is wrong with the verdicts of some programs.
type findings struct {
	verdicts                     int
	invented, lost, inconclusive []string
}

func (f *fleet) judge(programs []*program) (found findings) {
	type place struct {
		*program
		key int
	}
	places, want := map[string]place{}, 0
	for _, p := range programs {
		for key, events := range p.events {
			places[p.key(key)], want = place{p, key}, want+len(events)*(keyEvents-1)
		}
	}
	var cursor string
	await(f.T, "the verdicts", func() bool {
		next, err := f.nodes[0].Client().EachVerdict(f.Context(), apiclient.Query{After: cursor}, func(v *verdict.Verdict) {
			p, ours := places[v.Key]
			var later, earlier int
			if _, err := fmt.Sscanf(v.Rule, "e%d-after-e%d", &later, &earlier); !ours {
				return
			} else if err != nil || later >= len(p.events[p.key]) {
				f.Fatalf("an unexpected verdict: %+v%v", v, p.program)
			}
			found.verdicts++
			truth, bit := p.events[p.key][later], bitOf(p.key, earlier)
			note := func(list *[]string) {
				*list = append(*list, fmt.Sprint(v.Key, " ", v.Rule, ": ", v.Message, p.program))
			}
			switch {
			case v.Outcome == verdict.Satisfied && truth.most&bit == 0:
				note(&found.invented)
			case v.Outcome == verdict.Violated && truth.least&bit != 0:
				note(&found.lost)
			case v.Outcome == verdict.Inconclusive:
				note(&found.inconclusive)
			}
		})
		if err != nil {
			f.Fatal(err)
		}
		cursor = next
		return found.verdicts >= want
	})
	if found.verdicts > want {
		f.Errorf("%d verdicts came, in place of %d", found.verdicts, want)
	}
	return found
}

func (f *fleet) check(name string, count int, s style, halfway func()) {
	began := time.Now()
	programs := f.runAll(name, count, s, halfway)
	ran, found := time.Since(began), f.judge(programs)
	f.Logf("%d %s programs: %.0f s to run and %.0f s more to judge, %d verdicts, of which %d are inconclusive",
		count, name, ran.Seconds(), (time.Since(began) - ran).Seconds(), found.verdicts, len(found.inconclusive))
	if !s.orderly {
		found.inconclusive = nil
	}
	for what, list := range map[string][]string{"an invented edge": found.invented, "a lost edge": found.lost, "needless doubt": found.inconclusive} {
		if len(list) > 0 {
			f.Errorf("%d verdicts show %s, such as %s", len(list), what, list[0])
		}
	}
}

// programs is how many run in each style. Set KIT_PROGRAMS for more.
func (f *fleet) programs() int {
	if count, err := strconv.Atoi(os.Getenv("KIT_PROGRAMS")); err == nil {
		return count
	}
	return 25 * len(f.wrapped) * len(f.wrapped)
}

func TestRandomProgramsAreJudgedByTheirTrueOrder(t *testing.T) {
	t.Parallel()
	f := startFleet(t, false)
	f.check("wild", f.programs(), style{}, nil)
	if found := f.judge(f.runAll("deaf", 16, style{orderly: true, deaf: true}, nil)); len(found.lost) == 0 {
		t.Error("programs that drop tokens were not found out")
	}
	if found := f.judge(f.runAll("sneaky", 16, style{orderly: true, sneaky: true}, nil)); len(found.invented) == 0 {
		t.Error("programs that take tokens which they never got were not found out")
	}
	f.check("orderly", f.programs(), style{orderly: true}, f.nodes[2].Kill)
}

func TestRandomTransactionsAreJudgedByTheirTrueOrder(t *testing.T) {
	t.Parallel()
	f := startFleet(t, true)
	f.check("wild", f.programs()/2, style{transactions: true}, nil)
	f.check("orderly", f.programs()/2, style{orderly: true, transactions: true}, nil)
}
