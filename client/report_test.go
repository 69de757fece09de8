package client

import (
	"bytes"
	"errors"
	"log/slog"
	"strings"
	"testing"
	"time"
)

func TestWithoutOnErrorEachKindOfProblemIsLoggedOnceAMinute(t *testing.T) {
	var log bytes.Buffer
	defer slog.SetDefault(slog.Default())
	slog.SetDefault(slog.New(slog.NewTextHandler(&log, nil)))
	c := &Client{started: time.Now()}
	for round := 1; round <= 2; round++ {
		for _, err := range []error{problemErrors[overflow], errors.New("no connection"), problemErrors[overflow], ErrRefused, errors.New("no connection")} {
			c.report(err)
		}
		for _, text := range []string{"the buffer is full", "no connection", "refused"} {
			if got := strings.Count(log.String(), text); got != round {
				t.Errorf("%q was logged %d times in %d minutes", text, got, round)
			}
		}
		c.started = c.started.Add(-logEvery)
	}
}
