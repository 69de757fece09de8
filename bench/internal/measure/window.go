package measure

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"time"

	"github.com/prometheus/procfs"
)

// reading is the counters at one end of the window.
type reading struct {
	ownCPU, nodesCPU float64            // seconds
	metrics          map[string]float64 // summed over nodes
}

// open takes the first reading, and starts what goes on until watching ends.
func (w *window) open(ctx, watching context.Context) {
	w.read(ctx, &w.before)
	w.background(func() error {
		for ticks := time.Tick(250 * time.Millisecond); watching.Err() == nil; <-ticks {
			w.readMemory()
		}
		return nil
	})
	if w.KillAfter > 0 {
		w.background(func() error {
			select {
			case <-time.After(w.KillAfter):
				w.nodes[len(w.nodes)-1].Kill()
			case <-watching.Done():
			}
			return nil
		})
	}
	if w.Profiles != "" {
		w.background(func() error { return w.profileSelf(watching) })
	}
	if w.Profiles != "" && len(w.nodes) > 0 {
		w.background(func() error {
			cpu := fmt.Sprintf("profile?seconds=%.0f", max(1, w.Load.Duration.Seconds()-1))
			return errors.Join(w.profileNode(ctx, "cpu", cpu), w.profileNode(ctx, "heap", "heap"))
		})
	}
}

func (w *window) close(ctx context.Context) { w.read(ctx, &w.after) }

func (w *window) background(task func() error) { w.tasks.Go(func() { w.note(task()) }) }

func (w *window) note(err error) {
	w.mu.Lock()
	defer w.mu.Unlock()
	w.err = errors.Join(w.err, err)
}

// read takes CPU times at once, and the nodes' metrics as soon as they answer.
func (w *window) read(ctx context.Context, r *reading) {
	r.ownCPU, r.metrics = w.cpuSeconds(os.Getpid()), map[string]float64{}
	for _, n := range w.nodes {
		if !n.Running() {
			continue
		}
		r.nodesCPU += w.cpuSeconds(n.PID())
		w.background(func() error {
			metrics, err := n.Client().Metrics(ctx)
			w.mu.Lock()
			defer w.mu.Unlock()
			for name, value := range metrics {
				r.metrics[name] += value
			}
			return err
		})
	}
}

// cpuSeconds returns a process's user and system time.
func (w *window) cpuSeconds(pid int) float64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		w.note(err)
		return 0
	}
	stat, err := process.Stat()
	w.note(err)
	return stat.CPUTime()
}

// readMemory passes over a node that has just been killed.
func (w *window) readMemory() {
	for _, n := range w.nodes {
		process, err := procfs.NewProc(n.PID())
		if err != nil {
			continue
		}
		if status, err := process.NewStatus(); err == nil {
			w.rss, w.peakRSS = max(w.rss, float64(status.VmRSS)/(1<<20)), max(w.peakRSS, float64(status.VmHWM)/(1<<20))
		}
	}
}

func (w *window) profilePath(what string) string {
	return filepath.Join(w.Profiles, w.Name+"."+what+".pprof")
}

func (w *window) profileSelf(watching context.Context) error {
	file, err := os.Create(w.profilePath("load.cpu"))
	if err != nil {
		return err
	}
	if err = pprof.StartCPUProfile(file); err == nil {
		<-watching.Done()
		pprof.StopCPUProfile()
	}
	return errors.Join(err, file.Close())
}

func (w *window) profileNode(ctx context.Context, kind, query string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, w.nodes[0].URL+"/debug/pprof/"+query, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request) // apiclient would give up before a long profile ends
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("a node's %s profile: %s", kind, response.Status)
	}
	file, err := os.Create(w.profilePath("node." + kind))
	if err != nil {
		return err
	}
	_, err = file.ReadFrom(response.Body)
	return errors.Join(err, file.Close())
}
