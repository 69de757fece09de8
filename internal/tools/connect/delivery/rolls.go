package delivery

import (
	"context"
	"time"
)

// drainTimeout ends a wait that may be for records which the log has lost. The next one looks afresh.
const drainTimeout = 30 * time.Second

// answerRolls passes on a roll once the cluster has all that the writer had when it came. It takes the newest after each.
func answerRolls(ctx context.Context, writer Writer, rolls <-chan uint64, heard chan<- uint64) {
	for {
		select {
		case roll := <-rolls:
			for !drain(ctx, writer) {
				if !Rest(ctx, retryInterval) {
					return
				}
			}
			select {
			case heard <- roll:
			case <-ctx.Done():
			}
		case <-ctx.Done():
			return
		}
	}
}

func drain(ctx context.Context, writer Writer) bool {
	ctx, cancel := context.WithTimeout(ctx, drainTimeout)
	defer cancel()
	return writer.Drain(ctx) == nil
}
