package scenario

import (
	"context"
	"errors"
	"os"

	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/tools/apiclient"
	"rove.example/rove/internal/verify/audit"
)

const skipsNothing audit.Promise = "After a restore, a cursor gets 410, and the cursor in that answer skips nothing"

func prepareRestore(s *stage) { s.config.Tolerance.DataLost = true }

func restore(s *stage) {
	nodes := s.nodes()
	s.killTogether(nodes...)
	for _, n := range nodes {
		s.must("copying a disk", os.CopyFS(n.LogFile+".backup", os.DirFS(n.Dir)))
	}
	s.start(nodes...)
	s.awaitHealth()
	client := s.clientOf(nodes...)
	s.send(client, steps(s.newKeys(200), "released")...)
	cursor := s.cursorNow(client)
	s.StopLoad()

	s.Say("Every node comes back with its disk from the backup.")
	s.killTogether(nodes...)
	for _, n := range nodes {
		s.must("restoring a disk", errors.Join(os.RemoveAll(n.Dir), os.Rename(n.LogFile+".backup", n.Dir)))
		s.must("declaring the restore", s.rove(s.ctx, "recover", "--restored", "--yes", "--data", n.Dir))
	}
	s.start(nodes...)
	s.awaitHealth()
	s.patiently("confirming the rules", client.ConfirmRules)
	keys := s.newKeys(200)
	s.send(client, steps(keys, "released")...)

	_, err := apiclient.Retry(s.ctx, func() (string, error) { return readAll(s.ctx, client, apiclient.Query{After: cursor}) })
	resume := apiclient.CursorPastLoss(err)
	if !s.Assert(skipsNothing, resume != "", "the cursor from after the backup gave the error %v", err) {
		return
	}
	read := map[string]bool{}
	s.patiently("reading verdicts", func(ctx context.Context) error { return noteKeys(ctx, client, resume, read) })
	for _, key := range keys {
		s.Assert(skipsNothing, read[key], "no verdict on %s was read", key)
	}
}

// noteKeys adds the keys of the verdicts after a cursor to a set.
func noteKeys(ctx context.Context, client *apiclient.Client, after string, keys map[string]bool) error {
	_, err := client.EachVerdict(ctx, apiclient.Query{After: after}, func(v *verdict.Verdict) { keys[v.Key] = true })
	return err
}
