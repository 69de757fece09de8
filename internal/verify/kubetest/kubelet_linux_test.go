package kubetest

import (
	"crypto/tls"
	"fmt"
	"math/rand/v2"
	"net"
	"net/http"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"time"

	"rove.example/rove/internal/tools/local"
)

// kubelet runs the pods of all machines as processes. A process that ends unasked, or with an error, fails the test.
type kubelet struct {
	*plane
	rove    string
	claims  sync.Map // where each was last mounted
	running sync.WaitGroup

	mu       sync.Mutex
	lastIP   netip.Addr
	all      []*pod // that have ever run
	services []*service
}

func startKubelet(p *plane) *kubelet {
	p.Setenv("CGO_ENABLED", "0")
	k := &kubelet{plane: p, rove: local.Build(p), lastIP: netip.AddrFrom4([4]byte{127, 1 + rand.N[byte](250), rand.N[byte](250), 0})}
	k.running.Go(func() {
		for k.sleep(200 * time.Millisecond) {
			if err := k.notePods(); err != nil {
				k.Error(err)
				return
			}
		}
	})
	k.Cleanup(func() {
		k.running.Wait()
		for _, p := range k.all {
			if k.Failed() {
				k.Logf("%s at %s:\n%s", p.Metadata.Name, p.ip, tail(p.log()))
			}
		}
	})
	return k
}

// sleep returns false once the test is over.
func (k *kubelet) sleep(d time.Duration) bool {
	select {
	case <-time.After(d):
		return true
	case <-k.Context().Done():
		return false
	}
}

func seconds(n int) time.Duration { return time.Duration(n) * time.Second }

// pods returns those of a component that run.
func (k *kubelet) pods(component string) []*pod {
	k.mu.Lock()
	defer k.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(k.all), func(p *pod) bool { return p.gone.Load() || !p.is(component) })
}

func (k *kubelet) notePods() error {
	var listed struct{ Items []*pod }
	if err := k.call(http.MethodGet, core+"/pods", nil, &listed); err != nil {
		return err
	}
	if err := k.noteServices(); err != nil {
		return err
	}
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, p := range listed.Items {
		if i := slices.IndexFunc(k.all, func(known *pod) bool { return known.Metadata.UID == p.Metadata.UID }); i >= 0 {
			k.all[i].deleted.Store(p.Metadata.DeletionTimestamp != "")
		} else if p.Spec.NodeName != "" {
			p.ip, p.root = k.newIP(), filepath.Join(k.dir, p.Metadata.UID)
			k.all = append(k.all, p)
			k.running.Go(func() {
				if err := k.runPod(p); err != nil && k.Context().Err() == nil {
					k.Errorf("%s: %v", p.Metadata.Name, err)
				}
			})
		}
	}
	return nil
}

func (k *kubelet) runPod(p *pod) error {
	if err := k.mount(p); err != nil {
		return err
	}
	cmd, err := k.process(p)
	if err != nil {
		return err
	}
	log, err := os.Create(p.root + ".log")
	if err != nil {
		return err
	}
	defer log.Close()
	cmd.Stdout, cmd.Stderr = log, log
	if err := cmd.Start(); err != nil {
		return err
	}
	exited := make(chan error, 1)
	k.running.Go(func() { exited <- cmd.Wait() })
	defer func() { _ = cmd.Process.Kill() }()
	if err := k.probeUntilDeleted(p, exited); err != nil {
		return err
	}

	grace := time.After(seconds(p.Spec.TerminationGracePeriodSeconds))
	k.sleep(seconds(p.Spec.Containers[0].Lifecycle.PreStop.Sleep.Seconds))
	if err := cmd.Process.Signal(syscall.SIGTERM); err != nil {
		return err
	}
	select {
	case err = <-exited:
	case <-grace:
		err = os.ErrDeadlineExceeded
	case <-k.Context().Done():
		return nil
	}
	if err != nil {
		return err
	}
	defer p.gone.Store(true)
	return k.call(http.MethodDelete, core+"/pods/"+p.Metadata.Name, object{"gracePeriodSeconds": 0}, nil)
}

func (k *kubelet) probeUntilDeleted(p *pod, exited <-chan error) error {
	probe, failures := p.Spec.Containers[0].ReadinessProbe, 0
	for due := time.Tick(seconds(probe.PeriodSeconds)); !p.deleted.Load() && k.sleep(50*time.Millisecond); {
		select {
		case err := <-exited:
			return fmt.Errorf("it ended unasked: %w", err)
		case <-due:
		default:
			continue
		}
		if failures++; p.passesProbe() {
			failures = 0
		}
		ready := failures == 0 || p.ready.Load() && failures < probe.FailureThreshold
		if p.ready.Swap(ready) == ready {
			continue
		}
		condition := object{"type": "Ready", "status": map[bool]string{true: "True", false: "False"}[ready], "lastTransitionTime": time.Now()}
		status := object{"phase": "Running", "podIP": p.ip, "conditions": []object{condition}}
		if err := k.call(http.MethodPatch, core+"/pods/"+p.Metadata.Name+"/status", object{"status": status}, nil); err != nil {
			return err
		}
	}
	return k.Context().Err()
}

func (p *pod) passesProbe() bool {
	probe := p.Spec.Containers[0].ReadinessProbe
	if probe.HTTPGet == nil {
		conn, err := net.DialTimeout("tcp", p.address(probe.TCPSocket.Port), seconds(probe.TimeoutSeconds))
		return err == nil && conn.Close() == nil
	}
	client := http.Client{Transport: unverified, Timeout: seconds(probe.TimeoutSeconds)}
	response, err := client.Get(strings.ToLower(probe.HTTPGet.Scheme) + "://" + p.address(probe.HTTPGet.Port) + probe.HTTPGet.Path)
	return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
}

// unverified checks no certificate, and neither does a real kubelet.
var unverified = &http.Transport{TLSClientConfig: &tls.Config{InsecureSkipVerify: true}, DisableKeepAlives: true}
