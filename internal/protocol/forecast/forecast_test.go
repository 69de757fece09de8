package forecast

import (
	"math/rand/v2"
	"strconv"
	"testing"

	"rove.example/rove/internal/model/cluster"
)

// traffic sends monitors from a hub to two offices, and then to where last says.
type traffic struct {
	Returns
	random *rand.Rand
	keys   int
	// The last step gives no verdict, or does not use its copy.
	undecided, unused bool
}

func newTraffic() *traffic { return &traffic{random: rand.New(rand.NewPCG(1, 2))} }

// run returns how many copies went to the host of the next step, and how many did not.
func (tr *traffic) run(monitors int, returning float64) (right, wrong int) {
	for range monitors {
		tr.keys++
		hosts := tr.random.Perm(50)
		if tr.random.Float64() < returning {
			hosts[3] = hosts[0]
		}
		var last, guess cluster.NodeID
		for i, name := range []string{"scanned", "cleared", "paid", "released"} {
			host := cluster.NodeID(1 + hosts[i])
			if guess == host {
				right++
			} else if guess != 0 {
				wrong++
			}
			guess, last = tr.Observe(&Step{
				Key: strconv.Itoa(tr.keys), Type: TypeOf("parcel", name), Host: host, LastHost: last,
				Decided: i == 3 && !tr.undecided, Ended: i == 3, Guessed: guess == host && !tr.unused,
			}), host
		}
	}
	return right, wrong
}

func TestFollowsAHabitAndItsEnd(t *testing.T) {
	tr := newTraffic()
	if right, wrong := tr.run(1000, 1); right < 990 || wrong > 0 {
		t.Errorf("of monitors that all return, %d were sent ahead rightly and %d wrongly", right, wrong)
	}
	if _, wrong := tr.run(1000, 0); wrong > 40 {
		t.Errorf("%d copies were sent after monitors had stopped returning", wrong)
	}
	if right, _ := tr.run(1000, 0.9); right < 600 {
		t.Errorf("only %d were sent ahead after most had begun to return again", right)
	}
}

func TestSendsLittleWhereItDoesNotPay(t *testing.T) {
	for name, c := range map[string]struct {
		returning         float64
		undecided, unused bool
		most              int
	}{
		"none returns":     {},
		"half return":      {returning: 0.5, most: 20},
		"none decides":     {returning: 1, undecided: true},
		"copies come late": {returning: 1, unused: true, most: 100},
	} {
		tr := newTraffic()
		tr.undecided, tr.unused = c.undecided, c.unused
		if right, wrong := tr.run(2000, c.returning); right+wrong > c.most {
			t.Errorf("%s: %d copies were sent", name, right+wrong)
		}
	}
}

func BenchmarkObserve(b *testing.B) {
	var r Returns
	keys := make([]string, 50_000)
	for i := range keys {
		keys[i] = strconv.Itoa(i)
	}
	for i := 0; b.Loop(); i++ {
		r.Observe(&Step{Key: keys[i%len(keys)], Type: Type(i % 7), Host: cluster.NodeID(1 + i%11), LastHost: cluster.NodeID(1 + i%13)})
	}
}
