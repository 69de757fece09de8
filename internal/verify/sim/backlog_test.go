package sim

import "testing"

// In this run a storm leaves commits waiting at a node for over a minute, until their monitors are due to expire.
func TestRetentionIsCheckedAfterALongBacklog(t *testing.T) {
	t.Parallel()
	if err := RunSeed(1390210, nil); err != nil {
		t.Error(err)
	}
}
