package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"golang.org/x/sync/semaphore"

	"rove.example/rove/internal/engine/check"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/tools/apiclient"
)

// A body takes no more input past emitBatchBytes, or past what was read within emitBatchTime of its first line.
const emitBatchBytes, emitBatchTime = 512 << 10, 50 * time.Millisecond

// So many bytes and reads may be ahead of the acknowledgements. A line that waits in a pipe has no time yet.
const emitAheadBytes, emitAheadReads = 16 << 20, 1 << 17

// EmitCmd is `rove emit`.
type EmitCmd struct {
	File    string        `arg:"" optional:"" default:"-" help:"Events as JSON lines, gzipped or not. The default is standard input."`
	Timeout time.Duration `default:"1m" help:"How long to keep sending a batch that is not acknowledged. It is cut to half the retention of its entities."`
	Connection
}

// Run sends the lines as they come, in order, and stops at the first batch that is refused.
func (c *EmitCmd) Run(ctx context.Context, out *Output) error {
	if err := c.checkOrder(out); err != nil {
		return err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	var in *Input
	var batches *lineBatches
	opened := make(chan error, 1)
	go func() { // a line counts from when it is read, so that must not wait for a node
		var err error
		if in, err = out.OpenEvents(c.File); err == nil {
			context.AfterFunc(ctx, func() { in.Close() })
			batches = readBatches(ctx, in)
		}
		opened <- err
	}()
	client, err := c.Reach(ctx)
	if err != nil {
		return err
	}
	client.Ordered = c.isFile()
	timeout, err := client.SendTimeout(ctx, c.Timeout)
	if err != nil {
		return err
	}
	if err := <-opened; err != nil {
		return err
	}

	var total schema.Acked
	for lines := 0; ; {
		body, err := batches.next(ctx)
		if errors.Is(err, io.EOF) {
			return reportEmitted(out, total)
		}
		if err == nil {
			c.Timeout = timeout(body.lines)
			err = c.send(ctx, client, body, lines, &total)
		}
		if errors.Is(err, bufio.ErrTooLong) {
			err = fmt.Errorf("line %d: it is over the limit of %d bytes", lines+1, event.MaxBytes)
		}
		if err != nil && lines > 0 {
			err = fmt.Errorf("%w\n%d events before line %d were acknowledged, and sending them again changes nothing", err, total.Acked, lines+1)
		}
		if err != nil {
			return in.Wrap(err)
		}
		lines += bytes.Count(body.lines, []byte{'\n'})
		out.Progress("%d events acknowledged (%s)", total.Acked, in.Done())
	}
}

func (c *EmitCmd) isFile() bool {
	info, _ := os.Stat(c.File)
	return c.File != "-" && info != nil && info.Mode().IsRegular()
}

// checkOrder looks through a file before any of it is sent. A pipe can't wait for its end, so the nodes doubt its order.
func (c *EmitCmd) checkOrder(out *Output) error {
	if !c.isFile() {
		return nil
	}
	first, err := out.OpenInput(c.File)
	if err != nil {
		return err
	}
	defer first.Close()
	if !check.MayResume(first) {
		return nil
	}
	again, err := out.OpenInput(c.File)
	if err != nil {
		return err
	}
	defer again.Close()
	if err := check.Sendable(again); err != nil {
		return again.Wrap(err)
	}
	return nil
}

// send adds one body's answer to total, with line numbers that count from the start of the input.
func (c *EmitCmd) send(ctx context.Context, client *apiclient.Client, body readLines, linesBefore int, total *schema.Acked) error {
	ctx, cancel := context.WithTimeout(ctx, c.Timeout)
	defer cancel()
	answer, err := client.SendEmitted(ctx, body.lines, body.read)
	if refusal, ok := errors.AsType[*apiclient.Error](err); ok && refusal.Body.Line > 0 {
		_, cause, _ := strings.Cut(refusal.Body.Message, ": ")
		return fmt.Errorf("line %d: %s", linesBefore+refusal.Body.Line, cause)
	}
	total.Acked += answer.Acked
	for _, conflict := range answer.Conflicts {
		conflict.Line += linesBefore
		total.Conflicts = append(total.Conflicts, conflict)
	}
	return err
}

func reportEmitted(out *Output, total schema.Acked) error {
	if out.Terminal {
		for _, c := range total.Conflicts {
			out.Printf("line %d: %q already has another event %d from %q\n", c.Line, c.Entity+"/"+c.Key, c.Seq, c.Source)
		}
		out.Printf("%d acknowledged, %d refused as conflicts\n", total.Acked, len(total.Conflicts))
	} else if err := out.JSON(total); err != nil {
		return err
	}
	if len(total.Conflicts) > 0 {
		return ExitError{Code: ExitFound}
	}
	return nil
}

// lineBatches reads ahead in its own goroutine, so that a file goes in large bodies and a slow pipe without delay.
type lineBatches struct {
	chunks chan readLines
	room   *semaphore.Weighted // for their bytes
	ahead  readLines           // taken from chunks, and left for the next body
	err    error               // set before chunks is closed
}

// readLines is whole lines, and when the last was read, which counts as its emit.
type readLines struct {
	lines []byte
	read  time.Time
}

func readBatches(ctx context.Context, in io.Reader) *lineBatches {
	b := &lineBatches{chunks: make(chan readLines, emitAheadReads), room: semaphore.NewWeighted(emitAheadBytes)}
	scanner := bufio.NewScanner(in)
	scanner.Buffer(make([]byte, 64<<10), 2*event.MaxBytes)
	scanner.Split(func(data []byte, atEOF bool) (int, []byte, error) {
		end := bytes.LastIndexByte(data, '\n') + 1
		if atEOF && scanner.Err() == nil { // a line that an error cut is left out
			end = len(data)
		}
		if end == 0 {
			return 0, nil, nil
		}
		return end, data[:end], nil
	})
	go func() {
		for scanner.Scan() {
			chunk := readLines{bytes.Clone(scanner.Bytes()), time.Now()}
			if b.room.Acquire(ctx, int64(len(chunk.lines))) != nil {
				return
			}
			select {
			case b.chunks <- chunk:
			case <-ctx.Done():
				return
			}
		}
		b.err = cmp.Or(scanner.Err(), io.EOF)
		close(b.chunks)
	}()
	return b
}

// next waits for some lines, and adds those that were read at about the same time, since a body has one age.
func (b *lineBatches) next(ctx context.Context) (readLines, error) {
	body, ok := b.ahead, true
	if b.ahead = (readLines{}); body.lines == nil {
		select {
		case <-ctx.Done():
			return body, ctx.Err()
		case body, ok = <-b.chunks:
		}
	}
	if !ok {
		return body, b.err
	}
	for first := body.read; len(body.lines) < emitBatchBytes && len(b.chunks) > 0; {
		more := <-b.chunks
		if more.read.Sub(first) > emitBatchTime {
			b.ahead = more
			break
		}
		body = readLines{append(body.lines, more.lines...), more.read}
	}
	b.room.Release(int64(len(body.lines)))
	return body, nil
}
