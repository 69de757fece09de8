package kubetest

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/verify/load"
)

const adminToken, emitToken, readToken = "the-token-to-administer", "the-token-to-emit-events", "the-token-to-read-verdicts"

// release is the chart as an operator sees it.
type release struct{ *kubelet }

// prepare does what the manual asks for before an install, on nine machines in three zones.
func prepare(t *testing.T) release {
	r := release{startKubelet(startPlane(t))}
	r.addMachines(3, "east", "north", "west")
	r.must(r.unpack(r.dir + "/operator"))
	cert, key, _ := r.certificate("operator/tls", "rove."+namespace+".svc", "rove-local."+namespace+".svc")
	r.run("kubectl", "create", "secret", "generic", "rove-tls", "--from-file=tls.crt="+cert, "--from-file=tls.key="+key, "--from-file=ca.crt="+cert)
	r.addSecret("rove", "admin-tokens="+adminToken, "emit-tokens="+emitToken, "read-tokens="+readToken, "cluster-keys=the-key-of-this-cluster")
	return r
}

func (r release) addSecret(name string, values ...string) {
	args := []string{"create", "secret", "generic", name}
	for _, value := range values {
		args = append(args, "--from-literal="+value)
	}
	r.run("kubectl", args...)
}

// set installs the chart, or changes its values.
func (r release) set(values ...string) {
	r.Helper()
	out := r.run("helm", "upgrade", "--install", "rove", chart, "--reuse-values", "--set="+strings.Join(values, ","))
	if strings.Contains(strings.ToLower(out), "warn") {
		r.Fatal(out)
	}
}

// operate returns a rove command that finds the Services by their names.
func (r release) operate(args ...string) *exec.Cmd {
	cmd := exec.CommandContext(r.Context(), "/rove", args...)
	cmd.Dir, cmd.Env = "/", []string{"ROVE_URL=https://rove." + namespace + ".svc:7701", "ROVE_TOKEN=" + adminToken, "ROVE_CA_FILE=/tls.crt"}
	cmd.SysProcAttr = &syscall.SysProcAttr{Chroot: r.dir + "/operator", Pdeathsig: syscall.SIGKILL}
	return cmd
}

// await waits until a component has so many pods, all of them ready.
func (r release) await(component string, want int) (pods []*pod) {
	r.Helper()
	r.eventually(fmt.Sprintf("there are %d ready pods of %s", want, component), func() error {
		if pods = r.pods(component); len(pods) != want {
			return fmt.Errorf("there are %d", len(pods))
		}
		for _, p := range pods {
			if !p.ready.Load() || p.deleted.Load() {
				return fmt.Errorf("%s is not ready", p.Metadata.Name)
			}
		}
		return nil
	})
	return pods
}

// awaitStop waits until the pods have gone, and checks what they logged.
func (r release) awaitStop(logged string, pods ...*pod) {
	r.Helper()
	for _, p := range pods {
		r.eventually(p.Metadata.Name+" has gone", func() error { return unless(p.gone.Load(), "it runs") })
		if !strings.Contains(p.log(), logged) {
			r.Fatalf("%s did not log %q", p.Metadata.Name, logged)
		}
	}
}

func unless(ok bool, format string, args ...any) error {
	if ok {
		return nil
	}
	return fmt.Errorf(format, args...)
}

// holders returns the running pods with these ordinals.
func (r release) holders(ordinals ...int) (found []*pod) {
	for _, p := range r.pods("holder") {
		if slices.ContainsFunc(ordinals, func(i int) bool { return p.Metadata.Name == fmt.Sprint("rove-", i) }) {
			found = append(found, p)
		}
	}
	r.must(unless(len(found) == len(ordinals), "only %d of the holders %v run", len(found), ordinals))
	return found
}

// settle waits until `rove status` passes, with seats on just so many nodes, each in its machine's zone, and nothing moves.
// It returns the nodes' seats.
func (r release) settle(holders int) (seats map[string]int) {
	r.Helper()
	zones := map[string]string{}
	for _, p := range r.await("holder", holders) {
		zones[p.Metadata.Name] = strings.TrimRight(p.Spec.NodeName, "123")
	}
	var epochs uint64
	var moved time.Time
	var failing time.Duration
	began := time.Now()
	r.eventually("the cluster has settled", func() error {
		var state schema.Cluster
		if out, err := r.operate("status").Output(); err != nil || json.Unmarshal(out, &state) != nil {
			failing = time.Since(began)
			return fmt.Errorf("%w: %s", err, out)
		}
		seats = map[string]int{}
		for _, n := range state.Nodes {
			if zone, stays := zones[n.ID]; stays != (n.Seats > 0) || stays && n.Zone != zone {
				return fmt.Errorf("%+v is not as in %v", n, zones)
			} else if stays {
				seats[n.ID] = n.Seats
			}
		}
		if state.Epochs != epochs {
			epochs, moved = state.Epochs, time.Now()
		}
		return unless(len(seats) == holders && time.Since(moved) > 5*time.Second, "shards still move among %v", seats)
	})
	r.Logf("%d holders: %v, %v; status failed for %v", holders, zones, seats, failing)
	return seats
}

// repeat calls step in the background until the returned function is called, which waits for the last.
func (r release) repeat(step func()) (stop func()) {
	var stopped atomic.Bool
	done := make(chan struct{})
	r.running.Go(func() {
		defer close(done)
		for step(); !stopped.Load() && !r.Failed() && r.sleep(200*time.Millisecond); {
			step()
		}
	})
	return func() {
		stopped.Store(true)
		<-done
	}
}

// startLoad sends parcels through the agents, and checks every verdict. Its end returns the number of violations.
func (r release) startLoad() (end func() int64) {
	var verdicts, violations int64
	var longest float64
	stop := r.repeat(func() {
		var report load.Report
		var log bytes.Buffer
		cmd := r.operate("load", "--url=https://rove-local."+namespace+".svc:7701", "--rate=300", "--live=600", "--busy-keys=0",
			"--processes=20", "--machines=3", "--warmup=0s", "--duration=20s", "--tick=10ms")
		cmd.Stderr = &log
		out, err := cmd.Output()
		if err = errors.Join(err, json.Unmarshal(out, &report)); (err != nil || report.Verdicts.Expected == 0) && r.Context().Err() == nil {
			r.Errorf("the load: %v: %+v, %d unacknowledged\n%s", err, report.Verdicts, report.Unacknowledged, &log)
		} else if err == nil {
			verdicts, violations, longest = verdicts+report.Verdicts.Expected, violations+report.Verdicts.Violations, max(longest, report.ToAck.Max)
		}
	})
	return func() int64 {
		stop()
		r.Logf("%d verdicts were checked, and the slowest acknowledgement took %.0f ms", verdicts, longest)
		return violations
	}
}

// metric scrapes one value.
func metric(url, name string) (float64, error) {
	request, err := http.NewRequest(http.MethodGet, url+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	request.Header.Set("Authorization", "Bearer "+readToken)
	response, err := (&http.Client{Transport: unverified, Timeout: 10 * time.Second}).Do(request)
	if err != nil {
		return 0, err
	}
	defer response.Body.Close()
	text, err := io.ReadAll(response.Body)
	found := regexp.MustCompile("(?m)^" + name + " (.*)").FindSubmatch(text)
	if found == nil {
		return 0, errors.Join(err, fmt.Errorf("%s has no %s", url, name))
	}
	return strconv.ParseFloat(string(found[1]), 64)
}

func (r release) awaitMetric(p *pod, name string, ok func(float64) bool) {
	r.Helper()
	r.eventually(name+" is right", func() error {
		value, err := metric("http://"+p.address("metrics"), name)
		return errors.Join(err, unless(ok(value), "it is %v", value))
	})
}

// copiedBy returns how many bytes of whole shards the holders send during a change.
func (r release) copiedBy(change func()) (sum float64) {
	seen := map[*pod]float64{}
	scrape := func() {
		for _, p := range r.pods("holder") {
			if sent, err := metric("https://"+p.address("api"), "rove_copy_bytes_total"); err == nil { // others start or stop
				sum, seen[p] = sum+sent-seen[p], sent
			}
		}
	}
	scrape()
	sum = 0
	stop := r.repeat(scrape)
	change()
	stop()
	return sum
}
