package control

import (
	"math/rand/v2"
	"testing"
	"time"
)

// sendCounter is an Env that counts the messages to each address.
type sendCounter map[string]int

func (s sendCounter) Send(addr string, _ []byte) { s[addr]++ }
func (sendCounter) SendDirect(string, []byte)    {}
func (sendCounter) Save([]byte)                  {}
func (sendCounter) SaveText(_, _ string)         {}
func (sendCounter) DeleteText(string)            {}
func (sendCounter) Texts() []string              { return nil }

func TestReferralsAreFollowedAtALimitedRate(t *testing.T) {
	sent := sendCounter{}
	c, err := New(Config{Name: "n1", Addr: "n1:1", Seeds: []string{"n2:1"}, Rand: rand.New(rand.NewPCG(1, 1))}, sent, nil, 0)
	if err != nil {
		t.Fatal(err)
	}
	for _, step := range []struct {
		after time.Duration
		want  int
	}{{0, 1}, {referralGap - 1, 1}, {referralGap, 2}} {
		c.now = time.Second + step.after
		for range 100 {
			if err := c.onRefer(nil, referral{Leader: "n3:1"}); err != nil {
				t.Fatal(err)
			}
		}
		if sent["n3:1"] != step.want {
			t.Errorf("%v after the first referral, the leader was asked %d times, not %d", step.after, sent["n3:1"], step.want)
		}
	}
}
