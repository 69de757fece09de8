package measure

import (
	"context"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"
)

// reading is the counters at one moment, summed over every process that a node has had.
type reading struct {
	at                         time.Time
	ownCPU, nodesCPU, coresCPU float64 // seconds; coresCPU is everyone's, on the cores that this process may use
	metrics                    map[string]float64
}

// meter keeps the last counters of each process, so that they still count once it has ended or while it is frozen.
type meter struct {
	stage *Stage

	mu           sync.Mutex
	cpu          map[int]float64
	metrics      map[int]map[string]float64
	rss, peakRSS float64 // MiB
}

func newMeter(stage *Stage) *meter {
	return &meter{stage: stage, cpu: map[int]float64{}, metrics: map[int]map[string]float64{}}
}

func (m *meter) readCPU() reading {
	m.readProcesses()
	r := reading{at: time.Now(), ownCPU: cpuSeconds(os.Getpid()), coresCPU: coresSeconds()}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, seconds := range m.cpu {
		r.nodesCPU += seconds
	}
	return r
}

// readProcesses notes each running node's CPU time and memory.
func (m *meter) readProcesses() {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, n := range m.stage.nodes() {
		process, err := procfs.NewProc(n.PID())
		if err != nil {
			continue
		}
		m.cpu[process.PID] = max(m.cpu[process.PID], cpuSeconds(process.PID))
		if status, err := process.NewStatus(); err == nil {
			m.rss, m.peakRSS = max(m.rss, float64(status.VmRSS)/(1<<20)), max(m.peakRSS, float64(status.VmHWM)/(1<<20))
		}
	}
}

// readMetrics asks each running node. One that doesn't answer in time counts with its last answer.
func (m *meter) readMetrics(ctx context.Context) map[string]float64 {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	var calls sync.WaitGroup
	for _, n := range m.stage.nodes() {
		calls.Go(func() {
			pid := n.PID()
			metrics, err := n.Client().Metrics(ctx)
			m.mu.Lock()
			defer m.mu.Unlock()
			if err == nil && pid != 0 && pid == n.PID() {
				m.metrics[pid] = metrics
			}
		})
	}
	calls.Wait()
	m.mu.Lock()
	defer m.mu.Unlock()
	sum := map[string]float64{}
	for _, metrics := range m.metrics {
		for name, value := range metrics {
			sum[name] += value
		}
	}
	return sum
}

// cpuSeconds returns a process's user and system time, or 0 if it has ended.
func cpuSeconds(pid int) float64 {
	process, err := procfs.NewProc(pid)
	if err != nil {
		return 0
	}
	stat, err := process.Stat()
	if err != nil {
		return 0
	}
	return stat.CPUTime()
}

// Cores lists the cores that this process may use.
func Cores() []uint64 {
	self, err := procfs.Self()
	if err != nil {
		return nil
	}
	status, err := self.NewStatus()
	if err != nil {
		return nil
	}
	return status.CpusAllowedList
}

// coresSeconds returns how long those cores have been busy.
func coresSeconds() (busy float64) {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	stat, err := proc.Stat()
	if err != nil {
		return 0
	}
	for _, core := range Cores() {
		c := stat.CPU[int64(core)]
		busy += c.User + c.Nice + c.System + c.IRQ + c.SoftIRQ + c.Steal
	}
	return busy
}
