package main

import (
	"os"
	"strings"
	"time"

	"rove.example/rove/internal/protocol/notes"
)

// An experiment: GATHER=ASK,WRITE[,urgent][,align].
func init() {
	if f := strings.Split(os.Getenv("GATHER"), ","); len(f) > 1 {
		notes.AskGap, _ = time.ParseDuration(f[0])
		notes.WriteGap, _ = time.ParseDuration(f[1])
		if len(f) > 2 {
			notes.Ride, _ = time.ParseDuration(f[2])
		}
		notes.Urgent, notes.Align = strings.Contains(os.Getenv("GATHER"), "urgent"), strings.Contains(os.Getenv("GATHER"), "align")
	}
}
