package agent

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"os"
	"sync/atomic"
	"testing"
	"time"
)

func watchPlace(t *testing.T, p Place) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	wait, err := New(ctx, slog.New(slog.DiscardHandler)).Watch([]Place{p}, WithToken("", nil))
	if err != nil {
		t.Fatal(err)
	}
	return func() {
		cancel()
		wait()
	}
}

func TestOnlyRootTakesItsDirectoryAwayWhenItStops(t *testing.T) {
	t.Parallel()
	dir := t.TempDir() + "/port"
	watchPlace(t, Place{Prefix: dir + "/", Provide: Occupy, Leave: Vacate})()
	if _, err := os.Lstat(dir); errors.Is(err, fs.ErrNotExist) != (os.Geteuid() == 0) {
		t.Errorf("after the stop of user %d, a look at the directory gives the error %v", os.Geteuid(), err)
	}
}

func TestADirectoryOfAnotherGroupIsComplainedOf(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	for group, want := range map[int]error{os.Getegid(): nil, 61001: errOnlyOwn} {
		if err := os.Chown(dir, -1, group); err != nil {
			t.Skip("only root can give a directory away: ", err)
		}
		if info, err := os.Lstat(dir); err != nil || !errors.Is(checkGroup(dir, info), want) {
			t.Errorf("with the group %d, the error is not %v", group, want)
		}
	}
}

// At one in retryEvery, the rounds would take longer than the test waits.
func TestARemovedDirectoryIsMadeAnewAtOnce(t *testing.T) {
	t.Parallel()
	const rounds = 60
	dir := t.TempDir() + "/spool"
	var made atomic.Int64
	defer watchPlace(t, Place{Prefix: dir + "/", Provide: func(dir string) error {
		if os.Mkdir(dir, 0o700) == nil {
			made.Add(1)
		}
		return nil
	}})()
	for began := time.Now(); made.Load() < rounds; time.Sleep(time.Millisecond) {
		if _ = os.Remove(dir); time.Since(began) > rounds*retryEvery/2 { // it may not be there yet
			t.Fatalf("it was made %d times in %v", made.Load(), time.Since(began))
		}
	}
}
