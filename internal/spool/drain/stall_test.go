package drain

import (
	"testing"
	"time"
)

// In a script, r is a retry, n and s acknowledge a new item and a stalled one, and a dot is a second.
func TestOnlyARetryAmongNewKeysAcknowledgementsProvesAStall(t *testing.T) {
	for name, test := range map[string]struct {
		script string
		proven bool
	}{
		"some keys stall":                     {"r n r . n r", true},
		"they stall again":                    {"r n . s r n . r", true},
		"an outage begins":                    {"n . n r . r", false},
		"an outage ends with new keys":        {"n r . r n . n", false},
		"the shards come back one by one":     {"r . r n r n r", false},
		"stalled events go through":           {"r n . s n r n r", false},
		"they do before the drainer acts":     {"r n . r s", false},
		"a stall of some keys spreads to all": {"r n r . r . n", false},
	} {
		var s stall
		now := time.Hour
		for _, answer := range test.script {
			switch answer {
			case 'r':
				s.retried(now)
			case 'n', 's':
				s.taken(answer == 's', now)
			case '.':
				now += time.Second
			}
		}
		if s.proven.Load() != test.proven {
			t.Errorf("%s: proven is not %v", name, test.proven)
		}
	}
}
