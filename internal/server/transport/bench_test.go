package transport

import (
	"runtime"
	"syscall"
	"testing"
	"time"
)

var modes = map[string]string{"plain": "", "keyed": testKey}

func cpuTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage)
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func BenchmarkRoundTrip(b *testing.B) {
	for name, key := range modes {
		b.Run(name, func(b *testing.B) {
			back := make(chan struct{}, 1)
			near := start(b, Config{Keys: keys(key), Deliver: func([]byte) { back <- struct{}{} }})
			var far *node
			far = start(b, Config{Keys: keys(key), Deliver: func(frame []byte) { far.Send(near.Addr(), frame) }})
			frame, before := make([]byte, 200), cpuTime()
			b.ReportAllocs()
			for b.Loop() {
				near.Send(far.Addr(), frame)
				<-back
			}
			b.ReportMetric(float64(cpuTime()-before)/float64(b.N), "cpu-ns/op")
		})
	}
}

// BenchmarkIdleConnection reports heap and stack for one end of a connection.
func BenchmarkIdleConnection(b *testing.B) {
	const nodes = 30
	held := func() float64 {
		var m runtime.MemStats
		runtime.GC()
		runtime.GC()
		runtime.ReadMemStats(&m)
		return float64(m.HeapAlloc + m.StackInuse)
	}
	for name, key := range modes {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				var all []*node
				for range nodes {
					all = append(all, start(b, Config{Keys: keys(key)}))
				}
				before := held()
				for i, from := range all {
					for _, to := range all[:i] {
						pass(b, from, to, string(make([]byte, 50_000)))
						pass(b, to, from, string(make([]byte, 50_000)))
					}
				}
				b.ReportMetric((held()-before)/(nodes*(nodes-1)), "B/conn")
			}
		})
	}
}
