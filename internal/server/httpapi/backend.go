package httpapi

import (
	"cmp"
	"context"
	"io"
	"time"

	"rove.example/rove/internal/engine/rules"
	"rove.example/rove/internal/model/cluster"
	"rove.example/rove/internal/model/dropfilter"
	"rove.example/rove/internal/model/event"
	"rove.example/rove/internal/model/request"
	"rove.example/rove/internal/model/rulebook"
	"rove.example/rove/internal/model/schema"
	"rove.example/rove/internal/model/verdict"
	"rove.example/rove/internal/server/ingest"
)

// Backend is the node behind the HTTP interface. All methods are safe for
// concurrent use. Those that wait on other nodes give up within 4 s, with
// request.ErrUnavailable.
type Backend interface {
	ingest.Notes
	ingest.Roster

	// Standing returns at once with what this node believes now.
	Standing() *Standing
	// Confirm returns once Standing reflects every change made before the call.
	Confirm(ctx context.Context) error
	// ConfirmForEvents also holds deadlines back for the events that wait for it.
	ConfirmForEvents(ctx context.Context) error

	// Submit hands events to the core, and returns at once. The caller bounds how many are unanswered.
	Submit(batch request.Batch)
	// NoteWaiting says that events which came so long ago are going back to their sender unsubmitted. It returns at once, and keeps nothing of them.
	NoteWaiting(events []event.Event, age time.Duration)
	// NoteUnread says the same of a body whose events nobody has read.
	NoteUnread(age time.Duration)
	// Hurry says that a sink has stopped being deferrable, with events unanswered: see host.Deferrable.
	Hurry()
	// AddDropFilter has every monitor marked that a report claims, and returns once their shards have it.
	AddDropFilter(ctx context.Context, report dropfilter.Report) error
	// DropFilters lists the filters in force. First it ends the one with an ID, unless that is "".
	DropFilters(ctx context.Context, end string) (request.Survey, error)
	// Monitor may return request.ErrNotFound.
	Monitor(ctx context.Context, entity, key string) (request.Monitor, error)
	// Subscribe reads verdicts after a cursor ("" for the start, "now" for the end so far).
	// It may return request.ErrBadCursor or a *request.Loss.
	Subscribe(after string, wanted request.Selection) (Subscription, error)
	// Hold keeps the verdicts after a cursor from expiring for some seconds. It may return request.ErrBadCursor.
	Hold(ctx context.Context, after string, part cluster.Part) error
	// Survey counts the verdicts that match a filter, and lists up to limit of the newest.
	Survey(ctx context.Context, filter request.Filter, limit int) (request.Survey, error)
	// Search lists up to limit of the newest verdicts that match a filter and follow a rank.
	Search(ctx context.Context, filter request.Filter, after request.Rank, limit int) (request.Found, error)
	// Summary counts the same verdicts by group. One by minute has buckets of so many minutes.
	Summary(ctx context.Context, filter request.Filter, by request.Grouping, minutes int) (request.Summary, error)

	// Locate finds the verdicts that a call names. It takes as long as that does, and may return a *request.Unresolvable.
	Locate(ctx context.Context, asked request.Resolve) ([]request.Located, error)
	// Resolve stores the call's resolution beside those, unless they have got another since they were located.
	Resolve(ctx context.Context, asked request.Resolve, located []request.Located) (request.Resolved, error)
	// Frontier names events that follow all which anybody had of a key when it was called. It may return a request.NoToken.
	Frontier(ctx context.Context, entity, key string) ([]event.ID, error)

	// LastChange names the last change of the rules that was made before the call, or a later one.
	// PutRules and Withdraw return request.ErrOvertaken unless theirs directly follows the one that they are given.
	LastChange(ctx context.Context) (request.ChangeID, error)
	// PutRules stores a file that parses, and returns once new monitors everywhere get it.
	// entities has the retention of each entity in it.
	PutRules(ctx context.Context, after request.ChangeID, text string, entities ...cluster.Retention) (version uint64, err error)
	// Withdraw stops a rule in every version, and returns once no further verdict of it can be published.
	Withdraw(ctx context.Context, after request.ChangeID, w cluster.Withdrawal) (version uint64, err error)
	// Announce stores what a connector says of itself, if there is room.
	Announce(ctx context.Context, connector rulebook.Connector) error
	// StoreCursors stores those that follow the stored ones, if any, and returns a view with all changes so far.
	StoreCursors(ctx context.Context, cursors []cluster.Cursor) (*cluster.View, error)
	// FreeRules frees the versions of the rules that no monitor has. It needs a View.
	FreeRules(ctx context.Context) error
	// Census counts the unfinished monitors by the version of their rules.
	Census(ctx context.Context) (request.Survey, error)
	// RulesUsage is Census with the finished ones. A count with no entity may be of any.
	RulesUsage(ctx context.Context) (request.Survey, error)
	// AddSeen records the names of event types that have occurred. Seen lists them, unless they are still at a revision. Both need a View.
	AddSeen(ctx context.Context, names []string) error
	Seen(ctx context.Context, known uint64) (request.Seen, error)
	// Recover is the operator's word to go on without data that is gone for good.
	Recover(ctx context.Context) error
	// Losses is that of a view with every change that was made before the call.
	// DeclareRestore, StopMarking and ConfirmRules return request.ErrOvertaken unless it is still the one that they are given.
	Losses(ctx context.Context) (uint64, error)
	// DeclareRestore is the operator's word that several disks were put back from a backup.
	DeclareRestore(ctx context.Context, losses uint64) error
	// StopMarking is the operator's word that no key which was lost in those ways will get another event.
	StopMarking(ctx context.Context, losses uint64) error
	// ConfirmRules is the operator's word that a rule set is the right one after such a loss. The name "" stands for all.
	ConfirmRules(ctx context.Context, losses uint64, set string) error
	// BackUpView returns the control group's state, with every change that was made before the call.
	BackUpView(ctx context.Context) ([]byte, error)
	// BackUpShard writes a copy of a shard, with all that was acknowledged before the call. It needs a View, and takes as long as the writer does.
	BackUpShard(ctx context.Context, shard int, w io.Writer) error
	// FinalizeUpgrade makes the newest format that every working or awaited node has the active one.
	FinalizeUpgrade(ctx context.Context) error
	// RemoveNode says that the node of a process is not coming back, if the cluster can do without it.
	RemoveNode(ctx context.Context, incarnation uint64) error

	Stats(ctx context.Context) (request.Stats, error)
	// Ask runs, on a node (this one too), the handler that Handle gave for the topic.
	Ask(ctx context.Context, node cluster.NodeID, topic string, question []byte) ([]byte, error)
	// Handle registers a topic's handler. Each call of it has its own goroutine.
	Handle(topic string, handler func(ctx context.Context, question []byte) ([]byte, error))
}

// Standing is a node's picture of the cluster. It is never changed once returned.
type Standing struct {
	Self  cluster.NodeID
	View  *cluster.View // nil until the node is admitted
	Rules *rules.Set    // the newest version, or nil
	// AnswerTypes can meet a deadline under some version. While it is nil, any type may.
	AnswerTypes *[]string
	// Ready means that the node takes events. If it does not, Why says so in plain words.
	Ready bool
	Why   string
	// Alone means that it is not ready only because no other node answers it.
	Alone bool
	// Trouble says why senders had better use another node, though this one may still try their events. It is "" if all is well.
	Trouble string
	// Leader is the control group's leader, or 0 while this node hears from none.
	Leader cluster.NodeID
	// LastNode is the highest id that any node has had.
	LastNode cluster.NodeID
	// Stopping means that the node has been told to leave or restart, which the view may not show yet.
	Stopping bool
	// Refusal names a member that runs and can't be talked to, with the cause, or is "".
	Refusal string
}

// unfit says why the node should get no events, or is "" if it should.
func (s *Standing) unfit() string {
	if !s.Ready {
		return cmp.Or(s.Why, "it takes no events")
	}
	return s.Trouble
}

// refusesEvents returns why the node takes none, or nil.
func (s *Standing) refusesEvents() error {
	switch {
	case !s.Ready:
		return notReady(s)
	case s.View != nil && s.View.AwaitsConfirmation():
		return refusal(schema.Unavailable, "the cluster has been restored or recovered, and takes no events until you confirm the rules: "+
			"put each of these sets, or run `rove rules confirm`: %s", someNames(s.View.Unconfirmed))
	}
	return nil
}

// troubled reports whether the node works, and yet has something in Why.
func (s *Standing) troubled() bool { return s.unfit() == "" && s.Leader != 0 && s.Why != "" }

// Subscription is one reader's place in the cluster's verdicts, for one goroutine.
type Subscription interface {
	// Next waits for verdicts, but at most half a second, so it may return none.
	// They are valid until the next call. Without follow, it returns io.EOF after the last one.
	// It may return request.ErrGone, and without follow request.ErrUnavailable.
	Next(ctx context.Context) ([]verdict.Verdict, error)
	// Cursor resumes right after all that Next has returned.
	Cursor() string
	Close()
}
