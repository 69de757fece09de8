package e2e

import (
	"os"
	"regexp"
	"testing"
)

// Without netlink, net.InterfaceAddrs fails, and a node at 0.0.0.0 takes the rings for its machine's address for another node's.
func TestTheSystemdUnitLetsANodeLearnItsAddresses(t *testing.T) {
	unit, err := os.ReadFile("../../../deploy/rove.service")
	if err != nil {
		t.Fatal(err)
	}
	if !regexp.MustCompile(`(?m)^RestrictAddressFamilies=.*\bAF_NETLINK\b`).Match(unit) {
		t.Error("the unit does not allow AF_NETLINK")
	}
}
