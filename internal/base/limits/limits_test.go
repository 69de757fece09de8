package limits

import (
	"testing"
	"time"
)

// relation says that less must not exceed more, and what would happen otherwise.
type relation[T ~int64] struct {
	less, more T
	otherwise  string
}

func check[T ~int64](t *testing.T, relations []relation[T]) {
	t.Helper()
	for _, r := range relations {
		if r.less > r.more {
			t.Errorf("%v exceeds %v, so %s", r.less, r.more, r.otherwise)
		}
	}
}

func TestEachLayerGivesUpBeforeTheOneRoundIt(t *testing.T) {
	check(t, []relation[time.Duration]{
		{ControlGiveUp + Tick, CoreCall, "a change of the cluster times out without its cause"},
		{ShortenNote + HostGiveUp + 2*Tick, CoreCall, "a frame of notes is answered later than any other item"},
		{GatherQuestions + Tick, AskBeforeCommit, "an event is stored before its writer has been asked"},
		{QueryGiveUp + Tick, CoreCall, "a read times out without naming its shard"},
		{HostResend + MaxResendDelay + Tick, HostGiveUp, "a host gives up on a lost request that it never repeated"},
		{HostGiveUp + Tick, PostAnswer, "a post times out while the host still holds its events"},
		{HostGiveUp + Tick, Drain, "a node stops with events that it has not answered"},
		{CoreCall, Answer, "a node answers a read later than documented"},
		{PostQueue + PostAnswer, Answer, "a node answers a post later than documented"},
		{HostGiveUp + Tick + DeferAnswers, Answer, "a client leaves a node that was about to answer"},
		{Answer, CommandCall, "a command leaves a node that was about to answer"},
		{2 * StreamKeepAlive, ClientSilence, "one late sign of life makes a client leave a busy node"},
	})
}

func TestDeferralIsNotLateness(t *testing.T) {
	check(t, []relation[time.Duration]{
		{2 * LongestDeferral, DeferralMemory, "a sender that begins to wait does not flush its deferred commit"},
		{2 * LongestDeferral, LinkProbe, "a deferred commit makes a well link look cut"},
		{LongestDeferral, MemberProbe, "a leader probes members for entries that it has kept back"},
		{LongestDeferral, HostResend, "a host repeats every deferred commit"},
		{DeferAnswers + 2*Tick, ClientDeferral, "a client takes a well node for a late one"},
		{Beat, LongestDeferral, "deferred entries leave between two beats, with syncs of their own"},
		{LongestBeat + LongestDeferral + 2*Tick, ClientDeferral, "a client repeats an event that has waited for a beat, and whose commit was deferred"},
		{LongestBeat + BeatLead, DeadlineSlack, "a deadline fires while its answer waits for the beat"},
		{ClientDeferral, ClientSilence, "a client leaves a node for deferring its answers"},
	})
}

func TestLeasesOutlastTheirRenewals(t *testing.T) {
	const longestWatchGap = WatchRenewal + WatchRenewal/2
	check(t, []relation[time.Duration]{
		{2 * longestWatchGap, WatchLease, "one lost renewal stops a feed's verdicts"},
		{HostResend + Tick, ParkedRequest, "a request is dropped before its host repeats it"},
		{2 * (HostResend + Tick), RenewedLease, "one lost message ends the lease of a host that is still folding"},
		{2 * (HostResend + MaxResendDelay + Tick), QueuePlace, "one lost message costs a host its place in a key's queue"},
		{DeadlineGrace + HostGiveUp + Tick, RefusedLease, "a deadline fires between two tries of the event that meets it"},
		{ClockDrift, AnswerSlack, "a timely answer is too late because its host's clock has drifted"},
	})
}

func TestGracesOutlastFailureDetection(t *testing.T) {
	// The node that fails may be the control group's leader, which is replaced first.
	const detection = ControlElection + Heartbeat + NodeSilence
	check(t, []relation[time.Duration]{
		{4 * Heartbeat, NodeSilence, "a few lost pings declare a node down"},
		{4 * Heartbeat, ControlElection, "a few lost pings depose the control group's leader"},
		{detection + Wariness, HostGiveUp, "senders have to retry after an ordinary failover"},
		{detection + Wariness, MinGrace, "the first of several nodes that fail together loses its seats before the last is noticed"},
		{MinGrace, MaxGrace, "a grace has no valid length"},
		{MaxGrace, RestartGrace, "a node that announces its restart gets less time than one that crashes"},
	})
}

func TestEachSizeFitsWhatCarriesIt(t *testing.T) {
	const largestEntry = StateBytes + StateBytes/15 + VerdictBytes
	check(t, []relation[int64]{
		{EventBytes, BodyBytes, "an event of the largest size can't be sent"},
		{4 * BodyBytes, IngestBytes, "a few large bodies leave no room for other senders"},
		{VerdictBytes + EventBytes, BulkBytes, "ordinary commits are sent one at a time, as bulk"},
		{TailBytes, ShortTailBytes, "large states get less room than small ones"},
		{largestEntry, PeerQueueBytes, "the second of two large states drops a peer's queue"},
		{ShortTailBytes + largestEntry, FrameBytes, "a full tail can't be sent in one frame"},
		{FrameBytes, RecordBytes, "a frame from a peer can fail the store"},
	})
}
