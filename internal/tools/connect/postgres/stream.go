package postgres

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"golang.org/x/text/encoding"
)

// stream is the connection for replication. One goroutine may receive while another confirms.
type stream struct {
	conn   *pgconn.PgConn
	buffer *bufio.Reader
	// encoding is that of the connection, or Nop for UTF-8.
	encoding encoding.Encoding
	lineage
	// orphaned says that the server has let go of the slot.
	orphaned atomic.Bool
}

// lineage tells one log from another.
type lineage struct {
	// database is a digest of the server's identifier and the database's name.
	database string
	timeline int32
	// forks has the position at which the log left each earlier timeline.
	forks map[int32]int64
}

func (db *server) openStream(ctx context.Context) (_ *stream, err error) {
	const bufferBytes = 256 << 10
	s, config := new(stream), db.config.Config.Copy()
	config.RuntimeParams["replication"] = "database"
	s.encoding = encoding.Nop
	if name := db.conn.PgConn().ParameterStatus("server_encoding"); rawEncodings[name] != nil {
		s.encoding, config.RuntimeParams["client_encoding"] = rawEncodings[name], name
	}
	config.BuildFrontend = func(r io.Reader, w io.Writer) *pgproto3.Frontend {
		s.buffer = bufio.NewReaderSize(r, bufferBytes)
		return pgproto3.NewFrontend(s.buffer, w)
	}
	if s.conn, err = pgconn.ConnectConfig(ctx, config); hasCode(err, lacksRight) {
		return nil, fmt.Errorf("the role may not replicate: run ALTER ROLE %s REPLICATION, or grant it your provider's role for that", quote(config.User))
	} else if err != nil {
		return nil, err
	}
	if err = s.identify(ctx); err != nil {
		s.close()
		return nil, err
	}
	return s, nil
}

func (s *stream) identify(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	system, err := pglogrepl.IdentifySystem(ctx, s.conn)
	s.lineage = lineage{fmt.Sprintf("%08x", uint32(xxhash.Sum64String(system.SystemID+"/"+system.DBName))), system.Timeline, map[int32]int64{}}
	if err != nil || s.timeline == 1 {
		return err
	}
	history, err := pglogrepl.TimelineHistory(ctx, s.conn, s.timeline)
	if _, refused := errors.AsType[*pgconn.PgError](err); refused { // as when the file is gone: a change of timeline is then a break
		return nil
	}
	for line := range strings.Lines(string(history.Content)) {
		if fields := strings.Fields(line); len(fields) > 1 {
			timeline, badNumber := strconv.ParseInt(fields[0], 10, 32)
			if fork, badPosition := pglogrepl.ParseLSN(fields[1]); badNumber == nil && badPosition == nil {
				s.forks[int32(timeline)] = int64(fork)
			}
		}
	}
	return err
}

// start takes a slot, and reads from where that was last confirmed. The server keeps each transaction until its commit, on disk if it is large.
func (s *stream) start(ctx context.Context, slot, publication string) error {
	ctx, cancel := context.WithTimeout(ctx, queryTimeout)
	defer cancel()
	names, err := s.encoding.NewEncoder().String("publication_names '" + strings.ReplaceAll(quote(publication), "'", "''") + "'")
	if err != nil {
		return err
	}
	return pglogrepl.StartReplication(ctx, s.conn, quote(slot), 0,
		pglogrepl.StartReplicationOptions{Mode: pglogrepl.LogicalReplication, PluginArgs: []string{"proto_version '1'", names}})
}

// receive returns a message of pgoutput, or else a position before which the server has sent every commit. It ends only with the connection.
func (s *stream) receive() (_ pglogrepl.Message, passed int64, _ error) {
	for {
		if s.orphaned.Load() {
			s.limitSilence()
		}
		received, err := s.conn.Frontend().Receive()
		switch m := received.(type) {
		case nil:
			if errors.Is(err, os.ErrDeadlineExceeded) {
				err = errSlotGone
			}
			return nil, 0, err
		case *pgproto3.ErrorResponse:
			return nil, 0, refusal{pgconn.ErrorResponseToPgError(m)}
		case *pgproto3.CopyDone, *pgproto3.CommandComplete:
			return nil, 0, errors.New("the server has ended the stream")
		case *pgproto3.CopyData:
			message, passed, err := parse(m.Data)
			convert(message, s.encoding)
			return message, passed, err
		}
	}
}

// orphan lets receive read what the server has sent before it let go of the slot, which ends with the cause.
func (s *stream) orphan() {
	if !s.orphaned.Swap(true) {
		s.limitSilence()
	}
}

func (s *stream) limitSilence() {
	const patience = 2 * time.Second
	_ = s.conn.Conn().SetReadDeadline(time.Now().Add(patience)) // a closed connection fails its read too
}

func parse(data []byte) (_ pglogrepl.Message, passed int64, _ error) {
	if len(data) > 0 && data[0] == pglogrepl.PrimaryKeepaliveMessageByteID {
		keepalive, err := pglogrepl.ParsePrimaryKeepaliveMessage(data[1:])
		return nil, int64(keepalive.ServerWALEnd), err
	}
	logged, err := pglogrepl.ParseXLogData(data[min(1, len(data)):])
	if err != nil || len(logged.WALData) == 0 {
		return nil, 0, err
	}
	// pglogrepl refuses the insert of a row with no columns.
	if m := logged.WALData; m[0] == byte(pglogrepl.MessageTypeInsert) && len(m) == len("I....N..") {
		return &pglogrepl.InsertMessage{RelationID: binary.BigEndian.Uint32(m[1:]), Tuple: new(pglogrepl.TupleData)}, 0, nil
	}
	message, err := pglogrepl.Parse(logged.WALData)
	return message, 0, err
}

// idle reports whether receive would have to ask the network.
func (s *stream) idle() bool { return s.conn.Frontend().ReadBufferLen()+s.buffer.Buffered() == 0 }

// confirm lets the server forget the commits before a position, unless that is 0. It also shows that the connector lives.
func (s *stream) confirm(ctx context.Context, position int64) error {
	return pglogrepl.SendStandbyStatusUpdate(ctx, s.conn, pglogrepl.StandbyStatusUpdate{WALWritePosition: pglogrepl.LSN(position)})
}

// close may be called at any time, and again.
func (s *stream) close() { _ = s.conn.Conn().Close() }
