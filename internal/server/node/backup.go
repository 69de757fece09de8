package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"sync"
	"time"

	"rove.example/rove/internal/base/codec"
	"rove.example/rove/internal/base/disk"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/request"
)

// The node that a backup talks to asks each shard's leader for its copy, one piece at a time.
const (
	backupTopic = "backup"
	// pieceBytes is about the size of an answer. The events' frames wait behind each.
	pieceBytes = 64 << 10
	// copyLasts is how long a leader keeps a copy open that nobody asks for.
	copyLasts = time.Minute
)

// shardCopy is a shard's snapshot at its leader.
type shardCopy struct {
	mu     sync.Mutex
	head   []byte
	rows   disk.Export // nil once it is closed
	expiry *time.Timer
}

// BackUpView implements httpapi.Backend.
func (n *node) BackUpView(ctx context.Context) ([]byte, error) {
	if err := n.Confirm(ctx); err != nil {
		return nil, err
	}
	encode, err := call(ctx, n, func(done func(func() []byte, error)) { done(n.core.Enter().Control().BackUpView(), nil) })
	if err != nil {
		return nil, err
	}
	return encode(), nil
}

// BackUpShard implements httpapi.Backend.
func (n *node) BackUpShard(ctx context.Context, shard int, w io.Writer) error {
	for _, holder := range n.Standing().View.Shards[shard].Holders() { // any of them may lead
		if began, err := n.copyFrom(ctx, holder, shard, w); began {
			return err
		}
	}
	return fmt.Errorf("shard %d is not serving: %w", shard, request.ErrUnavailable)
}

// copyFrom writes the head of a copy behind its length, and then its rows.
func (n *node) copyFrom(ctx context.Context, leader cluster.NodeID, shard int, w io.Writer) (began bool, err error) {
	id := rand.Uint64()
	for offset, last := 0, false; !last; began = true {
		answer, err := n.Ask(ctx, leader, backupTopic, codec.Uint(codec.Uint(codec.Fixed64(nil, id), shard), offset))
		r := codec.NewReader(answer)
		last = r.Byte() != 0
		head, rows := r.Bytes(), r.Rest()
		if err := errors.Join(err, r.Err()); err != nil {
			return began, err
		}
		if offset += len(rows); !began {
			rows = append(codec.Bytes(nil, head), rows...)
		}
		if _, err := w.Write(rows); err != nil {
			return true, err
		}
	}
	return true, nil
}

// answerBackup gives the piece of a copy that begins at an offset, and opens the copy if that is 0.
func (n *node) answerBackup(ctx context.Context, question []byte) ([]byte, error) {
	r := codec.NewReader(question)
	id, shard, offset := r.Fixed64(), r.Below(cluster.MaxShards), r.Below(1<<62)
	if r.Err() != nil {
		return nil, r.Err()
	}
	if offset == 0 {
		if err := n.openCopy(ctx, id, shard); err != nil {
			return nil, err
		}
	}
	found, open := n.copies.Load(id)
	if !open {
		return nil, request.ErrUnavailable
	}
	piece, last, err := found.(*shardCopy).read(ctx, offset)
	if last || err != nil {
		n.closeCopy(id)
	}
	return piece, err
}

func (n *node) openCopy(ctx context.Context, id uint64, shard int) error {
	return n.command(ctx, func(done func(error)) {
		n.core.Enter().BackUp(shard, func(head []byte, rows disk.Export, err error) {
			if err == nil {
				n.copies.Store(id, &shardCopy{head: head, rows: rows, expiry: time.AfterFunc(copyLasts, func() { n.closeCopy(id) })})
			}
			done(err)
		})
	})
}

func (n *node) closeCopy(id uint64) {
	if found, open := n.copies.LoadAndDelete(id); open {
		c := found.(*shardCopy)
		c.mu.Lock()
		defer c.mu.Unlock()
		c.expiry.Stop()
		c.rows.Close()
		c.rows = nil
	}
}

// read waits until some rows are ready. The answer says whether they are the last, and has the head if they are the first.
func (c *shardCopy) read(ctx context.Context, offset int) (answer []byte, last bool, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.rows == nil {
		return nil, false, request.ErrUnavailable
	}
	c.expiry.Reset(copyLasts)
	c.rows.Discard(offset)
	answer, c.head = codec.Bytes(make([]byte, 1, 2*pieceBytes), c.head), nil
	for got := 0; got < pieceBytes && !last; {
		var some []byte
		switch some, last = c.rows.Peek(offset + got); {
		case len(some) > 0:
			answer, got = append(answer, some...), got+len(some)
		case got > 0:
			return answer, false, nil
		case ctx.Err() != nil:
			return nil, false, request.ErrUnavailable
		default:
			time.Sleep(time.Millisecond)
		}
	}
	if last {
		answer[0] = 1
	}
	return answer, last, nil
}
