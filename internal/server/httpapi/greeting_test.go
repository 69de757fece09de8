package httpapi

import (
	"testing"
	"time"

	"rove.example/rove/internal/model/clientproto"
)

// A relay that kept the longer one would send no stand-ins for keys that the cluster has forgotten.
func TestAShorterRetainIdleOutdatesAGreeting(t *testing.T) {
	t.Parallel()
	long := clientproto.Greeting{Retain: time.Second, Usual: time.Second, RetainIdle: time.Hour}
	short := long
	short.RetainIdle = time.Minute
	if !hasFallen(&long, &short) || hasFallen(&short, &long) {
		t.Error("a stream should end if retain-idle falls, and only then")
	}
}
