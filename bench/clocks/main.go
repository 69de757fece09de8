// Command clocks compares the bytes that three kinds of clock add to a message,
// on the Kestrel workload, while its processes come and go.
//
// The key-scoped clock is the client library's real token, as text. The others
// are counted in binary, so a header would make them a third larger again.
package main

import (
	"flag"
	"fmt"
	"log"
	"slices"
	"time"

	"rove.example/rove/internal/model/causal"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/verify/kestrel"
)

func main() {
	config := kestrel.Default()
	config.Rate, config.Live, config.BusyKeys, config.Machines, config.Lifetime = 2000, 1000, 0, 400, 20*time.Second
	flag.IntVar(&config.Processes, "processes", 1000, "processes running at any moment")
	lifetimes := flag.Int("lifetimes", 5, "how many times every process is replaced")
	flag.Parse()
	config.Services, config.Machines = min(config.Services, config.Processes), min(config.Machines, config.Processes)
	workload, err := kestrel.New(config)
	if err != nil {
		log.Fatal(err)
	}
	run(workload, time.Duration(*lifetimes)*config.Lifetime)
}

func run(w *kestrel.Workload, end time.Duration) {
	fmt.Println("Bytes a message: mean (largest)\n\n| processes so far | messages | key-scoped token | vector clock | interval tree, shares handed over | interval tree, shares lost |\n|---|---|---|---|---|---|")
	f := newFleet(w.Processes)
	schedule := w.NewSchedule(kestrel.Plan{Slice: kestrel.Whole, LastBirth: end, End: end, ByEmission: true})
	sent := map[int64]map[int16]stamp{} // by parcel and step
	for until := w.Lifetime; until <= end; until += w.Lifetime {
		var sizes [4][]int
		for schedule.Peek() < until {
			item := schedule.Next()
			parcel, step := item.Parcel, &item.Parcel.Steps[item.Step]
			var received []stamp
			for _, before := range step.After {
				if before != kestrel.NoStep {
					received = append(received, sent[parcel.Number][before])
				}
			}
			s := f.event(int(step.Process), step.Incarnation, received)
			if step.Followed {
				if sent[parcel.Number] == nil {
					sent[parcel.Number] = map[int16]stamp{}
				}
				sent[parcel.Number][int16(item.Step)] = s
				for i, size := range [...]int{len(token(parcel.Key, step, w.Machines)), s.vector.bytes(), (s.handedOver.bits() + 7) / 8, (s.crashed.bits() + 7) / 8} {
					sizes[i] = append(sizes[i], size)
				}
			}
			if !slices.ContainsFunc(parcel.Steps, func(other kestrel.Step) bool { return other.At > step.At }) {
				delete(sent, parcel.Number)
			}
		}
		fmt.Printf("| %d | %d | %s | %s | %s | %s |\n", f.started, len(sizes[0]), summary(sizes[0]), summary(sizes[1]), summary(sizes[2]), summary(sizes[3]))
	}
}

// token is what the client exports after a step, under a source as long as the client's: NAME.RANDOM#GENERATION.
func token(key string, step *kestrel.Step, machines int) string {
	id := event.ID{Source: fmt.Sprintf("service-%d.%08x#0", step.Process, step.Incarnation), Seq: uint64(step.Seq)}
	return causal.Token{}.With(kestrel.Entity, key, id, uint32(int(step.Process)%machines+1)).String()
}

func summary(sizes []int) string {
	total := 0
	for _, size := range sizes {
		total += size
	}
	return fmt.Sprintf("%d (%d)", total/len(sizes), slices.Max(sizes))
}
