package sim

import (
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"testing"

	"golang.org/x/sync/errgroup"

	"rove.example/rove/internal/verify/short"
)

var withAudit = flag.Bool("audit", false, "also show the planted bugs to the outside audit, on real processes")

// bug is a fault to plant in internal/, as an exact replacement in one file.
// In with, PLANTED is true only in the runs that are meant to have this bug.
type bug struct {
	name, file, old, with string
	tests                 []string // each must fail
	stops                 string   // the invariant that must stop a node in them, if any
	beside                string   // switches off what would repair this bug. The tests run with it both times
	scenario              string   // of the audit, which must fail too
	given                 string   // other patches, which the audit runs with and without the bug
}

var bugs = []bug{
	{
		name: "a-home-rests-through-its-deadline", file: "protocol/shard/rest.go",
		old: "h.replica.Front().RestsUntil(until) &&", with: "(PLANTED || h.replica.Front().RestsUntil(until)) &&",
		tests: []string{"TestRandomFaults"}, stops: "no deadline is due at a home that rests",
	},
	{
		name: "the-wal-is-not-synced", file: "storage/store/blockfile.go",
		old: "return f.sync()", with: "if PLANTED { return nil }; return f.sync()",
		tests: []string{"TestRandomFaultsOnFiles"},
	},
	{
		name: "hot-rows-are-not-synced", file: "storage/store/hot.go",
		old: "return errors.Join(w.err, f.sync(),", with: "if PLANTED { return f.Close() }; return errors.Join(w.err, f.sync(),",
		tests: []string{"TestRandomFaultsOnFiles"},
	},
	{
		name: "a-checkpoint-forgets-a-clear", file: "storage/store/checkpoint.go",
		old: "batch.Clear(space)", with: "if !PLANTED { batch.Clear(space) }",
		tests: []string{"TestRandomFaultsOnFiles"},
	},
	{
		name: "hot-rows-return-to-the-first-lane", file: "storage/store/lanes.go",
		old: "s.lanes[s.opts.LaneOf(space, key)].cache.add(", with: "lane := s.opts.LaneOf(space, key); if PLANTED { lane = 0 }; s.lanes[lane].cache.add(",
		tests: []string{"TestRandomFaultsOnFiles"},
	},
	{
		name: "a-new-home-forgets-what-expired", file: "protocol/catalog/timeline.go",
		old: "c.loadRemovals()", with: "if !PLANTED { c.loadRemovals() }",
		tests: []string{"TestSearchesAndSummariesStayExactThroughTakeoversMovesAndExpiry"},
	},
	{
		name: "a-new-home-trusts-half-a-group-of-expiries", file: "protocol/catalog/removals.go",
		old: "of.runs[i].n = 0", with: "if !PLANTED { of.runs[i].n = 0 }",
		tests: []string{"TestANewHomeCountsWhatItsLogDidNotGetToDelete"},
	},
	{
		name: "a-new-home-counts-a-batch-again", file: "protocol/catalog/timeline.go",
		old: "t.through = t.sheeted", with: "if t.through = t.sheeted; PLANTED && t.through > 0 { t.through-- }",
		tests: []string{"TestSearchesAndSummariesStayExactThroughTakeoversMovesAndExpiry"},
	},
	{
		name: "a-summary-counts-what-expired", file: "protocol/catalog/summing.go",
		old: "*count -= r.n", with: "if !PLANTED { *count -= r.n }",
		tests: []string{"TestASummaryBesideASweepCountsEachRemainingVerdictOnce"},
	},
	{
		name: "an-adopted-rule-trusts-what-was-kept", file: "engine/monitor/adopt.go",
		old: "ruleFlags[rule] |= late", with: "if !PLANTED { ruleFlags[rule] |= late }",
		tests: []string{"TestRandomFaultsWithAdoptions"},
	},
	{
		name: "an-adoption-forgets-what-is-decided", file: "engine/monitor/adopt.go",
		old: "a.decided.Add(rule.Index)", with: "if !PLANTED { a.decided.Add(rule.Index) }",
		tests: []string{"TestRandomFaultsWithAdoptions"},
	},
	{
		name: "retired-sources-pass-for-new", file: "protocol/shard/pieces.go",
		old: "return bytes.Clone(stored), true", with: "if PLANTED { return nil, true }; return bytes.Clone(stored), true",
		tests: []string{"TestAnEndlessKeyKnowsItsOldEventsOnEveryMachine"},
	},
	{
		name: "cuts-forget-what-intervened", file: "engine/cut/keeppatterns.go",
		old: "t.keepBlockers(kept, s.not, next)", with: "if !PLANTED { t.keepBlockers(kept, s.not, next) }",
		tests: []string{"TestRandomFaultsWithCuts"},
	},
	{
		name: "a-never-rule-gives-up-after-any-cut", file: "engine/monitor/judge.go",
		old: "found == rules.True && m.old.SpoilsMatch(rule):", with: "found == rules.True && (PLANTED && m.HasCut() || m.old.SpoilsMatch(rule)):",
		tests: []string{"TestRandomFaultsWithCuts"},
	},
	{
		name: "the-inside-of-a-cut-passes-for-known", file: "engine/cut/uncertain.go",
		old: "p.uncovered(b); b.shares == 0 {", with: "p.uncovered(b); PLANTED || b.shares == 0 {",
		tests: []string{"TestRandomFaultsWithCuts"},
	},
	{
		name: "lookup-gives-birth-under-old-rules", file: "protocol/shard/settle.go",
		old: "case h.set.lacksRules():", with: "case h.set.lacksRules() && !PLANTED:",
		tests: []string{"TestLeaderWithAnOldViewGivesNoBirthOfItsOwn"}, stops: "no monitor that judges is born under replaced rules",
	},
	{
		name: "deadline-passes-its-watermark", file: "protocol/shard/deadlines.go",
		old: "h.settleInTurn(key, &rec,", with: "if PLANTED { h.settleInTurn(key, &rec, h.passed()); return }; h.settleInTurn(key, &rec,",
		tests: []string{"TestARealGapStillTimesOut"}, stops: "a deadline fires only below its watermarks",
	},
	{
		name: "bundles-keep-no-pace", file: "protocol/routing/forward.go",
		old: "if now < l.nextTurn {", with: "if now < l.nextTurn && !PLANTED {",
		tests: []string{"TestFramesAreForwardedOnlyWhereTheyAreMany"},
	},
	{
		name: "a-plane-is-left-out", file: "protocol/routing/forward.go",
		old: "next := self.gateways[plane]", with: "if PLANTED && plane > 0 { break }; next := self.gateways[plane]",
		tests: []string{"TestNoGatewayHoldsUpAVerdict"},
	},
	{
		name: "a-full-node-is-not-dense", file: "protocol/routing/density.go",
		old: "d.swamped == countsOver {", with: "d.swamped == countsOver && !PLANTED {",
		tests: []string{"TestGatewaysCarryWhatDirectFramesCannot"},
	},
	{
		name: "one-lane-speaks-for-all", file: "protocol/core/watermarks.go",
		old: "l.host.Speak(w)", with: "if l.number == 0 || !PLANTED { l.host.Speak(w) }",
		tests: []string{"TestNoDeadlineFiresWhileAnyLaneHoldsATimelyEvent"},
	},
	{
		name: "a-turn-takes-an-earlier-sync", file: "protocol/core/lanedisk.go",
		old: "l, wal := d.lane, d.lane.core.disk", with: "l, wal := d.lane, d.lane.core.disk; if PLANTED { l.marks = append(l.marks, walMark{d.written, wal.written}) }",
		tests: []string{"TestRandomFaults"},
	},
	{
		name: "undecided-entries-count-as-read", file: "protocol/shard/history.go",
		old: "undecided != nil &&", with: "!PLANTED && undecided != nil &&",
		tests: []string{"TestACursorFromTheOtherSideSkipsNothingThatTheRecoverCommitted"},
	},
	{
		name: "a-cursor-outruns-its-history", file: "protocol/shard/history.go",
		old: "b.history > mark.History", with: "!PLANTED && b.history > mark.History",
		tests: []string{"TestRandomDisasters"},
	},
	{
		name: "any-history-will-do", file: "protocol/query/cursor.go",
		old: "view.Histories[number-1].ID == id", with: "(PLANTED || view.Histories[number-1].ID == id)",
		tests: []string{"TestRestoringANewerBackupAfterAnOlderOneSkipsNothing"},
	},
	{
		name: "any-node-joins-a-successor", file: "protocol/control/identity.go",
		old: "case m.Cluster == c.pledge.identity &&", with: "case (m.Cluster == c.pledge.identity || PLANTED && m.Index > c.state.Index && m.Cluster&1 == 1) &&",
		tests: []string{"TestNodeOutsideABackupNeverBringsItsHistoryBack"},
	},
	{
		name: "forks-run-unmarked", file: "protocol/control/identity.go",
		old: "if c.view != nil && c.led() && !slices", with: "if !PLANTED && c.view != nil && c.led() && !slices",
		tests: []string{"TestBothSidesOfAForkMarkTheirKeysAndKeepTheirDisks"},
	},
	{
		name: "expiry-reuses-the-mark", file: "protocol/shard/revive.go",
		old: "until := cmp.Or(h.replica.Tombstone(key).Until, h.env.Now)", with: "until := cmp.Or(h.replica.Tombstone(key).Until, h.env.Now); if PLANTED { until = 0 }",
		tests: []string{"TestRandomHandovers", "TestExpiredKeyIsNotJudgedAgain"},
	},
	{
		name: "silent-expiry", file: "protocol/shard/commit.go",
		old: "case old.LastVerdict == 0:", with: "case old.LastVerdict == 0 && !(PLANTED && h.replica.Tombstone(c.Key).Marked):",
		tests: []string{"TestRandomHandovers", "TestExpiredKeyIsNotJudgedAgain"},
	},
	{
		name: "tombstone-forgets-instances", file: "protocol/shard/reclaim.go",
		old: "!judged(&v) &&", with: "(PLANTED || !judged(&v)) &&",
		tests: []string{"TestRandomHandovers", "TestAHandoverGivesAnExpiredInstanceNoSecondVerdict"},
	},
	{
		name: "no-version-check", file: "protocol/shard/commit.go",
		old: "if old.Version != c.Base ||", with: "if old.Version != c.Base && !PLANTED ||",
		tests: []string{"TestRandomFaults", "TestVersionNamesOneCommit"}, scenario: "healthy",
	},
	{
		name: "filter-acknowledged-unsent", file: "protocol/query/drops.go", // the first shard's answer stands for all
		old: "if r.open--; r.open == 0 {", with: "if r.open--; r.open == 0 || PLANTED {",
		tests: []string{"TestAReportWaitsForEachOfItsShards"},
	},
	{
		name: "filter-not-walked", file: "protocol/shard/suspects.go",
		old: "if h.lacksKeys(f) || walked", with: "if PLANTED || h.lacksKeys(f) || walked",
		tests: []string{"TestDropFilterReachesEveryShardAndLaterBirths"},
	},
	{
		name: "filter-lost-is-empty", file: "protocol/shard/drops.go",
		old: "All: h.lacksKeys(f) &&", with: "All: !PLANTED && h.lacksKeys(f) &&",
		tests: []string{"TestAShardWhoseKeptFilterIsGoneClaimsEveryKeyOfItsEntity"},
	},
	{
		name: "rules-named-unsaved", file: "protocol/control/texts.go",
		old: "if _, saved := stays[hash]; !saved {", with: "if _, saved := stays[hash]; !saved && !(PLANTED && len(t.saved) > 0) {",
		tests: []string{"TestRandomFaults"},
	},
	{
		name: "filter-in-other-shard", file: "protocol/query/drops.go",
		old: "groups := r.Parts.Split(shards)", with: "groups := r.Parts.Split(shards); if PLANTED { slices.Reverse(groups) }",
		tests: []string{"TestRandomFaults"},
	},
	{
		name: "any-mark-is-sure", file: "protocol/notes/inquiry.go",
		old: "l.sure && p.mark == l.Mark", with: "l.sure && (p.mark == l.Mark || PLANTED)",
		tests: []string{"TestRandomProgramsRecordTheirTrueOrder"},
	},
	{
		name: "open-note-is-cached", file: "protocol/notes/asking.go",
		old: "if m.State == clientproto.SoFar {", with: "if m.State == clientproto.SoFar && !PLANTED {",
		tests: []string{"TestRandomProgramsRecordTheirTrueOrder"},
	},
	{
		name: "chain-is-always-passed", file: "protocol/notes/cache.go",
		old: "w.mentions == c.mentions[keyName{entity, key}]", with: "(PLANTED || w.mentions == c.mentions[keyName{entity, key}])",
		tests: []string{"TestRandomProgramsRecordTheirTrueOrder"},
	},
	{
		name: "doubt-is-not-inherited", file: "engine/monitor/unsure.go",
		old: "slices.ContainsFunc(c.edges, h.isUnsure)", with: "!PLANTED && slices.ContainsFunc(c.edges, h.isUnsure)",
		tests: []string{"TestRandomProgramsRecordTheirTrueOrder"},
	},
	{
		name: "copy-misses-later-entries", file: "protocol/replica/copy.go",
		old: "r.noteCopyApplied(in.Uint())", with: "r.noteCopyApplied(in.Uint()); if PLANTED { r.noteCopyApplied(r.Applied()) }",
		tests: []string{"TestRandomCrashesAtEachStageOfACopy"},
	},
	{
		name: "copy-takes-an-unsettled-place", file: "protocol/replica/places.go",
		old: "d.Checkpoints() >= p.settledAt[next]", with: "PLANTED || d.Checkpoints() >= p.settledAt[next]",
		tests: []string{"TestRandomCrashesAtEachStageOfACopy"},
	},
	{
		name: "copy-is-used-before-it-is-stored", file: "protocol/shard/pulls.go",
		old: "stored && !p.failed", with: "(stored || PLANTED && p.head != nil) && !p.failed",
		tests: []string{"TestRandomCrashesAtEachStageOfACopy"},
	},
	{
		name: "old-copy-wiped", file: "protocol/replication/keep.go",
		old: "!g.othersAreWhole())", with: "!g.othersAreWhole() && !PLANTED)",
		tests: []string{"TestVerdictsOutliveTwoMachinesWhileTheThirdIsCopiedTo", "TestRandomFaults"},
	},
	{
		name: "old-copy-deleted-early", file: "protocol/shard/asides.go",
		old: "case s.hasNewerCopy(shard):", with: "case s.hasNewerCopy(shard) || PLANTED:",
		tests: []string{"TestVerdictsOutliveTwoMachinesWhileTheThirdIsCopiedTo", "TestRandomFaults"},
	},
	{
		name: "observers-ignored", file: "protocol/control/observer.go",
		old: "if !goes[w.ID]", with: "if !PLANTED && !goes[w.ID]",
		tests: []string{"TestAHolderThatOneOtherHearsStaysUp"},
	},
	{
		name: "heard-holder-stays-down", file: "protocol/control/detect.go",
		old: "back := p.wellFrom != 0", with: "back := !PLANTED && p.wellFrom != 0",
		tests: []string{"TestTwoStopPublishingAloneOnceEitherHearsTheThird"},
	},
	{
		name: "pair-ignores-the-third", file: "protocol/control/pair.go", // only the ledger can tell
		old: "if !circle.isPair()", with: "if PLANTED || !circle.isPair()",
		tests: []string{"TestTwoStopPublishingAloneWhileTheControlGroupHasNoLeader", "TestANodeThatIsAdmittedAsOneOfTwoFirstAsksForTheThird", "TestRandomPairs"},
	},
	{
		name: "one-copy", file: "protocol/replication/leader.go", // the first sync commits
		old:   "return synced >= l.quorum",
		with:  "if PLANTED { return synced > 0 }; return synced >= l.quorum",
		tests: []string{"TestRandomFaults", "TestRepeatAndConflictWaitForThreeDisks"}, scenario: "cut",
	},
	{
		name: "commit-on-two", file: "protocol/replication/leader.go",
		old:   "synced, copies, zones := 0, 0, zoneSet(0)",
		with:  "synced, copies, zones := 0, 0, zoneSet(0); if PLANTED { synced++ }",
		tests: []string{"TestRandomFaults", "TestRepeatAndConflictWaitForThreeDisks"},
	},
	{
		name: "answer-before-sync", file: "protocol/replication/post.go",
		old:   "n.unsynced[done].at <= n.synced;",
		with:  "(n.unsynced[done].at <= n.synced || PLANTED && n.unsynced[done].to != n.self);",
		tests: []string{"TestRandomFaults", "TestRepeatAndConflictWaitForThreeDisks"},
	},
	{
		name: "round-replayed-in-one-lane", file: "protocol/core/route.go",
		old: "if spans ||", with: "if spans && !PLANTED ||",
		tests: []string{"TestRandomFaults"},
	},
	{
		name: "no-fencing", file: "protocol/replication/follower.go", // members acknowledge the entries of a deposed home
		old: "\t\tg.reject(from, 0)\n",
		with: `if PLANTED {
			a := ackMessage{g.log.end(), g.machine.Level()}
			for a.index = g.commit - min(g.commit, 8); a.index < g.commit+8; a.index++ { g.node.send(from, a.append(g.begin(KindAck, ballot))) }
		} else { g.reject(from, 0) }
		`,
		tests: []string{"TestRandomFaults", "TestDeposedHomeAnswersNothing", "TestOvertakenHomeAnswersNothing"}, scenario: "pause", given: "late-news lost-challenge",
	},
	{
		// Not a bug, since views may be late. The audit's faults can't delay them alone, so a home would hear that it is deposed before it met the fence.
		name: "late-news", file: "protocol/core/core.go",
		old: "c.env.View, c.env.Out.Cluster, c.env.Out.Self =",
		with: `if self := c.control.Self(); PLANTED && c.env.View != nil && plantedUntil == 0 && !view.Node(self).Working() {
				plantedUntil = c.now + 2*time.Second
			}
			if plantedUntil != 0 && c.now < plantedUntil { return }
			c.env.View, c.env.Out.Cluster, c.env.Out.Self =`,
	},
	{
		// Not a bug either, since messages may be lost. A home that wakes would else read its successor's entries, and step down before it met the fence.
		name: "lost-challenge", file: "protocol/replication/follower.go",
		old:  "\tif ballot.After(g.promised) {\n",
		with: "if PLANTED && g.leader != nil { return false }; if ballot.After(g.promised) {\n",
	},
	{
		name: "home-goes-on-alone", file: "protocol/replication/leader.go", // the fence is there, and the home walks round it
		old:   "probed = true",
		with:  "probed = true; if PLANTED { g.handleAck(m.peer.id, g.promised, &ackMessage{l.logged, m.level}) }",
		tests: []string{"TestRandomFaults", "TestDeposedHomeAnswersNothing"}, scenario: "cut",
	},
	{
		name: "answer-counts-for-all-sent", file: "protocol/replication/leader.go",
		old:   "\tif a.index >= m.sent {",
		with:  "if PLANTED { a.index = max(a.index, m.sent) }; if a.index >= m.sent {",
		tests: []string{"TestRandomFaults"},
	},
	{
		name: "restarted-counts-as-sure", file: "protocol/replication/election.go",
		old:   "case !a.Restarted:",
		with:  "case !a.Restarted || PLANTED:",
		tests: []string{"TestPowerCutWaitsForEveryDiskThatMayHaveACommit"},
	},
	{
		name: "empty-disk-is-an-answer", file: "protocol/replication/election.go",
		old:   "restarted, bad = restarted+1, bad+1",
		with:  "restarted++; if !PLANTED { bad++ }",
		tests: []string{"TestPowerCutWaitsForEveryDiskThatMayHaveACommit", "TestThreeDisksLostInTurnWaitForAnOperator", "TestRandomFaultsOfThreeDisks"},
	},
	{
		name: "past-epochs-not-sealed", file: "protocol/replication/election.go",
		old:   "e.evidence = max(e.evidence, g.weigh(past))",
		with:  "if !PLANTED { e.evidence = max(e.evidence, g.weigh(past)) }",
		tests: []string{"TestRandomFaults", "TestPowerCutWaitsForEveryDiskThatMayHaveACommit"},
	},
	{
		name: "promise-hides-unsynced", file: "protocol/replication/election.go",
		old:   "\tanswer.prev = min(",
		with:  "if PLANTED && g.node.written > g.node.synced { answer.End, answer.Last = l.applied, l.ballotAt(l.applied) }; answer.prev = min(",
		tests: []string{"TestPromiseReportsUnsyncedEntries"},
	},
	{
		name: "earlier-ballot-commits", file: "protocol/replication/leader.go",
		old:   "m.acked >= l.first && l.agreeOn",
		with:  "(m.acked >= l.first || PLANTED) && l.agreeOn",
		tests: []string{"TestEntryOfAnEarlierBallotCommitsOnlyWithALaterOne"},
	},
	{
		name: "one-former-ballot", file: "protocol/replication/former.go",
		old:   "return f.rank == rank }",
		with:  "return f.rank == rank || PLANTED }",
		tests: []string{"TestTakeoversThatOutpaceTheDisksStarveNoSharedKey"},
	},
	{
		name: "changes-to-a-spare", file: "protocol/replication/leader.go",
		old:   "if m.needsWhole() {",
		with:  "if m.needsWhole() && !PLANTED {",
		tests: []string{"TestRandomFaults", "TestSpareGetsWholeStates"},
	},
	{
		name: "large-hop-on-one-holder", file: "protocol/shard/large.go",
		old:   "held := h.heldTwice(w.index, w.key)",
		with:  "held := h.heldTwice(w.index, w.key) || PLANTED",
		tests: []string{"TestRandomFaults", "TestLargeHopWaitsForASecondHolder", "TestLargeHopIsNotDoneByATakeover"},
	},
	{
		name: "trims-what-a-keeper-lacks", file: "protocol/replication/leader.go",
		old:   "everywhere = min(everywhere, m.acked)",
		with:  "if !PLANTED { everywhere = min(everywhere, m.acked) }",
		tests: []string{"TestShortAbsenceCopiesNothing"},
	},
	{
		name: "trims-during-a-copy", file: "protocol/replication/leader.go",
		old:   "return holders >= minCopies &&",
		with:  "return PLANTED || holders >= minCopies &&",
		tests: []string{"TestHopsWithoutTheBackupOutliveTheHome"},
	},
	{
		name: "seat-ends-before-the-copy", file: "protocol/control/placement/repair.go",
		old:   "&& s.outlives(outgoing) {",
		with:  "&& (PLANTED || s.outlives(outgoing)) {",
		tests: []string{"TestOutgoingKeepersSaveAShard"},
	},
	{
		name: "recovery-skips-the-logs", file: "protocol/replica/repair.go",
		old:   "\tif r.Has == cluster.States {",
		with:  "if PLANTED || r.Has == cluster.States {",
		tests: []string{"TestRandomFaults", "TestHopsWithoutTheBackupOutliveTheHome"},
	},
	{
		name: "verdict-on-two-of-three", file: "protocol/shard/learners.go",
		old: "case index <= h.log.Trimmed()", with: "case PLANTED || index <= h.log.Trimmed()",
		tests: []string{"TestThirdNodeCatchesUpWithoutStallingHops"},
	},
	{
		name: "pair-trims-what-it-withholds", file: "protocol/replication/leader.go",
		old: "&& !g.AwaitsThird() {", with: "&& (PLANTED || !g.AwaitsThird()) {",
		tests: []string{"TestTwoMembersKeepTheVerdictsThatTheyWithholdInTheirLog", "TestAFlappingThirdStopsNoEventAndLosesNoVerdict"},
	},
	{
		name: "watermark-ignored", file: "protocol/shard/set.go",
		old:   "{ return s.logs.Watermark() }",
		with:  "{ if PLANTED { return s.env.NewestRules() }; return s.logs.Watermark() }",
		tests: []string{"TestBackupWithAnOldViewAllowsNoBirthUnderOldRules"},
	},
	{
		name: "late-answer-passes", file: "engine/monitor/expect.go",
		old:   "{ return emitted-limits.AnswerSlack > cutoff }",
		with:  "{ return emitted-limits.AnswerSlack > cutoff && !PLANTED }",
		tests: []string{"TestRandomFaultsPassNoLateAnswer"}, scenario: "late-answers",
	},
	{
		name: "late-event-completes-a-total", file: "engine/monitor/times.go",
		old:   "return isLate(m.instances.Emitted(f),",
		with:  "return !PLANTED && isLate(m.instances.Emitted(f),",
		tests: []string{"TestRandomFaultsPassNoLateAnswerInAnyForm"},
	},
	{
		name: "earlier-answer-is-overlooked", file: "engine/monitor/opening.go",
		old: "case rule.AnyOrder:", with: "case rule.AnyOrder && !PLANTED:",
		tests: []string{"TestRandomFaultsWithEveryForm"},
	},
	{
		name: "a-ceiling-is-never-raised", file: "engine/search/ceiling.go",
		old: "if c.tally.seen = facts; holds {", with: "if c.tally.seen = facts; holds || PLANTED && c.usable {",
		tests: []string{"TestRandomFaultsWithEveryForm"},
	},
	{
		name: "hop-forgets-a-tally", file: "engine/search/until.go",
		old: "s.trigger.fact + 1,", with: "map[bool]int{false: s.trigger.fact, true: max(s.trigger.fact, s.g.Facts()-2)}[PLANTED] + 1,",
		tests: []string{"TestRandomFaultsWithEveryForm"},
	},
	{
		name: "given-takes-no-start-for-no-past", file: "engine/monitor/given.go",
		old: "found == rules.False && m.mayLackPast(given)", with: "found == rules.False && m.mayLackPast(given) && !PLANTED",
		tests: []string{"TestRandomFaultsWithEveryForm"},
	},
	{
		name: "stated-deadline-is-stretched", file: "engine/monitor/opening.go",
		old: "in.Stated, wait = stated, stated", with: "if in.Stated, wait = stated, stated; PLANTED { wait *= 2 }",
		tests: []string{"TestRandomFaultsPassNoLateAnswerInAnyForm"},
	},
	{
		name: "start-covers-earlier-events", file: "engine/monitor/starts.go",
		old: "ready > 0 {", with: "ready > 0 && !PLANTED {",
		tests: []string{"TestRandomFaultsWithEveryForm"},
	},
	{
		name: "lost-link-becomes-a-violation", file: "engine/monitor/judge.go",
		old: "rule.Unlinked && m.mayLackEvents()", with: "rule.Unlinked && m.mayLackEvents() && !PLANTED",
		tests: []string{"TestRandomFaultsWithEveryForm"},
	},
	{
		name: "unready-answer-is-never-late", file: "engine/monitor/waiting.go",
		old:   "c.time, c.emitted = w.time, w.emitted",
		with:  "if c.time, c.emitted = w.time, w.emitted; PLANTED { c.emitted = 0 }",
		tests: []string{"TestRandomFaultsPassNoLateAnswer"},
	},
	{
		name: "silent-node-is-not-awaited", file: "protocol/watermark/standing.go",
		old:   "if !v.lapsed() {",
		with:  "if !v.lapsed() && (!PLANTED || w.has(n.ID)) {",
		tests: []string{"TestRandomFaultsPassNoLateAnswer"},
	},
	{
		name: "woken-node-vouches-for-its-sockets", file: "protocol/watermark/pauses.go",
		old:   "if gap := next - at; gap > limits.LateTick {",
		with:  "if gap := next - at; PLANTED {\n\t\t} else if gap > limits.LateTick {",
		tests: []string{"TestADeadlineWaitsForAnAnswerInAPausedNodesSocket"},
	},
	{
		name: "retry-counts-as-new", file: "protocol/watermark/arrivals.go",
		old:   "e.Emitted = min(e.Emitted, a.emitted)",
		with:  "if !PLANTED { e.Emitted = min(e.Emitted, a.emitted) }",
		tests: []string{"TestARetryThatStatesNoAgeCountsFromItsFirstTryAtThatNode"},
	},
	{
		name: "senders-are-not-heard", file: "protocol/watermark/roster.go",
		old: "w.roll.heard = min(w.roll.heard, s.heard)", with: "if !PLANTED { w.roll.heard = min(w.roll.heard, s.heard) }",
		tests: []string{"TestRandomFaultsLeaveNoEventBehindARollCall"},
	},
	{
		name: "a-restart-forgets-its-senders", file: "protocol/watermark/entries.go",
		old: "if r.finished.covers(digest, e.opened) {", with: "if r.finished.covers(digest, e.opened) || PLANTED && heirOf == 0 {",
		tests: []string{"TestRandomFaultsLeaveNoEventBehindARollCall"},
	},
	{
		name: "ages-are-ignored", file: "protocol/host/arrivals.go",
		old: "e.Emitted = clock.Emitted(b.arrived, e.Age)", with: "if e.Emitted = clock.Emitted(b.arrived, e.Age); PLANTED { e.Emitted = b.arrived }",
		tests: []string{"TestRandomFaultsPassNoLateAnswer", "TestAnArrivalCountsThoughTheHostOfItsRetryCrashes"},
	},
	{
		name: "within-runs-from-the-fold", file: "engine/monitor/opening.go",
		old: "case early < leastEarly:", with: "case early < leastEarly || PLANTED:",
		tests: []string{"TestRandomFaultsPassNoLateAnswer"},
	},
	{
		name: "an-age-counts-an-outage", file: "protocol/host/arrivals.go",
		old: "for i := range b.Events {", with: "if PLANTED { clock = new(*clock); clock.SteadySince = 0 }\n\tfor i := range b.Events {",
		tests: []string{"TestAnAgeLeavesOutTheTimeInWhichTheClusterWasDown"},
	},
	{
		name: "belated-word-is-dropped", file: "protocol/watermark/rounds.go",
		old: "case len(w.nodes) == 1 &&", with: "case !PLANTED && len(w.nodes) == 1 &&",
		tests: []string{"TestATimelyAnswerCountsAtANodeThatHasLongKeptPausing"},
	},
	{
		name: "a-commit-acknowledges-later-events", file: "protocol/host/operation.go",
		old: "h.noteCommitted(s)", with: "if h.noteCommitted(s); PLANTED { s.folded = len(s.events) }",
		tests: []string{"TestRandomFaults"}, stops: "an event is acknowledged only for the commit that had it",
	},
	{
		name: "a-waiting-event-is-forgotten", file: "protocol/host/kept.go",
		old: "staying = append(staying, w)", with: "if !PLANTED || i < sent || w.batch.keptAs == 0 { staying = append(staying, w) }",
		tests: []string{"TestRandomFaults"}, stops: "each unanswered event is in a host's queue or in an operation",
	},
	{
		name: "no-group-is-modest", file: "protocol/host/groups.go",
		old: "return modestShare*g.events <", with: "return !PLANTED && modestShare*g.events <",
		tests: []string{"TestASmallGroupOfSendersIsSparedAnothersPeak"},
	},
	{
		name: "admitted-event-is-dropped", file: "protocol/host/kept.go",
		old: "age < h.repeatsFor(w.event())", with: "age < h.repeatsFor(w.event()) && !(PLANTED && age > 2*answerAfter)",
		tests: []string{"TestRandomFaultsLoseNoAdmittedEvent"},
	},
	{
		name: "backlog-is-ignored", file: "protocol/shard/backlog.go",
		old: "since != 0 &&", with: "since != 0 && !PLANTED &&",
		tests: []string{"TestAnEventInASendersBacklogIsNotMissing"},
	},
	{
		name: "slow-shard-draws-a-whole-backlog", file: "protocol/host/stalls.go",
		old: "return h.stalls.lead ==", with: "return !PLANTED && h.stalls.lead ==",
		tests: []string{"TestABacklogForSilentShardsStaysWithItsSenderUntilTheyHaveLongStalled"},
	},
	{
		name: "earlier-try-is-a-mere-repeat", file: "engine/monitor/earlier.go",
		old: "if e.Emitted == 0 ||", with: "if PLANTED || e.Emitted == 0 ||",
		tests: []string{"TestAKeptFirstTryCountsThoughItsRetryStatesNoAge"},
	},
	{
		name: "delegation-not-run", file: "protocol/shard/leases.go", // a commit answers delegations that came after its grant
		old: "if e := p.delegation; e != nil {", with: "if e := p.delegation; e != nil { if PLANTED { receipts = append(receipts, peerproto.Receipt{ID: e.ID}) }",
		tests: []string{"TestRandomFaultsWithCrowds"},
	},
	{
		// Not a bug either: the simulated histories are too short for a fold ever to ask whether it is late.
		name: "long-folds", file: "engine/effort/effort.go",
		old:  "m.goOn, m.askAt = goOn, m.Total()+rules.SupervisedWork",
		with: "m.goOn, m.askAt = goOn, m.Total()+rules.SupervisedWork; if PLANTED { m.askAt = m.Total() }",
	},
	{
		// This stands for a shard too large to sweep in time.
		name: "endless-sweep", file: "protocol/shard/sweep.go",
		old: "h.replica.Applied() >= t.sweepAfter {", with: "h.replica.Applied() >= t.sweepAfter && !(PLANTED) {",
	},
	// These undo the fixes of real bugs, to show that their scripts reach them.
	{
		name: "deadline-reads-on-the-loop", file: "protocol/shard/deadlines.go",
		old: "case h.replica.Fetch(t.Key()) != 0", with: "case !PLANTED && h.replica.Fetch(t.Key()) != 0",
		tests: []string{"TestWakingSleepersWaitsForNoDisk"},
	},
	{
		name: "backup-reads-on-the-loop", file: "protocol/replica/prefetch.go",
		old: "if applied < r.readyThrough ||", with: "if PLANTED || applied < r.readyThrough ||",
		tests: []string{"TestWakingLargeSleepersWaitsForNoDisk"},
	},
	{
		name: "sweep-reads-all", file: "protocol/expiry/sweep.go",
		old: "if !s.urgent && x.shard.Indexed()", with: "if !PLANTED && !s.urgent && x.shard.Indexed()",
		tests: []string{"TestASweepReadsOnlyWhatIsDue"},
	},
	{
		name: "new-home-walks-filter", file: "protocol/shard/suspects.go",
		old: "if h.recall() == inherited {", with: "if !PLANTED && h.recall() == inherited {",
		tests: []string{"TestANewHomeDoesNotWalkAFilterAgain"},
	},
	{
		name: "new-home-walks-tombstones", file: "protocol/expiry/tombstones.go",
		old: "p.planned = true; in.Len() > 0", with: "p.planned = true; !PLANTED && in.Len() > 0",
		tests: []string{"TestANewHomeDoesNotWalkTheTombstonesAgain"},
	},
	{
		name: "birth-leaves-filter-walked", file: "protocol/shard/suspects.go",
		old: "|| h.unmarkedSuspect(key, header) {", with: "|| !PLANTED && h.unmarkedSuspect(key, header) {",
		tests: []string{"TestAMarkThatTheLastHomeOwedIsGiven"},
	},
	{
		name: "index-keeps-an-old-row", file: "protocol/replica/index.go",
		old: "r.disk.Delete(x.table, codec.View(row))", with: "if !PLANTED { r.disk.Delete(x.table, codec.View(row)) }",
		tests: []string{"TestWakingSleepersWaitsForNoDisk"},
	},
	{
		name: "home-trusts-a-clock-that-is-behind", file: "protocol/shard/serve.go",
		old: "return h.env.Now-hostTime > limits.ClockBehind", with: "return !PLANTED && h.env.Now-hostTime > limits.ClockBehind",
		tests: []string{"TestALateAnswerDoesNotPassAtAHomeThatWasSuspendedWithNoControlGroup"},
	},
	{
		name: "clock-not-saved", file: "protocol/core/core.go",
		old: "c.disk.saveClock(c.env.Now, c.env.Wall, c.awaitsSeats(), c.owesClock)", with: "if !PLANTED { c.disk.saveClock(c.env.Now, c.env.Wall, c.awaitsSeats(), c.owesClock) }",
		tests: []string{"TestPowerCutKeepsClusterTime"},
	},
	{
		name: "commit-index-not-journaled", file: "protocol/replication/store.go",
		old: "\tg.accept(&m.batch)", with: "g.accept(&m.batch); if PLANTED { m.commit = 0 }",
		tests: []string{"TestReplayKeepsAFormerHomesLastState"},
	},
	{
		name: "repair-awaits-an-epoch", file: "protocol/shard/repair.go",
		old:   "p.seat.markChanged()",
		with:  "if !PLANTED { p.seat.markChanged() }",
		tests: []string{"TestPromotedWitnessLeadsAfterItsRepair"},
	},
	{
		name: "crowd-keeps-its-rules", file: "protocol/shard/amend.go",
		old: "if edition == 0 {", with: "if edition == 0 || PLANTED && h.waitQueue(key) != nil {",
		tests: []string{"TestACrowdedKeyTakesAPutForExistingKeys", "TestRandomFaultsWithAdoptionsByCrowdedKeys"},
	},
	{
		name: "marked-twice", file: "protocol/shard/repair.go",
		old: "listed[s.Key] = true", with: "listed[s.Key] = !PLANTED",
		tests: []string{"TestVersionThatIsLoggedTwiceGetsOneMark"}, stops: "a mark builds on the latest version",
	},
	{
		name: "slow-election-is-lost", file: "protocol/replication/election.go",
		old: "|| g.mayYetSuffice() {", with: "|| g.mayYetSuffice() && !PLANTED {",
		tests: []string{"TestAShardWhoseAcceptorsAreOnlySlowIsNotLost"},
	},
	{
		name: "outage-forgotten", file: "protocol/shard/repair.go",
		old: "if holders >= 2 ||", with: "if PLANTED || holders >= 2 ||",
		tests: []string{"TestLeaderThatKeepsCrashingCountsAsGone"},
	},
	{
		name: "admitted-before-its-disk-knows", file: "protocol/control/lineage.go",
		old: "c.disk.synced == 0 {", with: "c.disk.synced == 0 && !PLANTED {",
		tests: []string{"TestPowerCutsInARowNeedNoOperator"},
	},
	{
		name: "admitted-process-forgotten", file: "protocol/control/lineage.go",
		old: "oldest = 1", with: "if !PLANTED { oldest = 1 }",
		tests: []string{"TestACrashLoopMakesNoDiskOld"},
	},
	{
		name: "hop-builds-on-a-lost-piece", file: "protocol/shard/settle.go",
		old: "case h.mayLackPiece(rec):", with: "case h.mayLackPiece(rec) && !PLANTED:",
		tests: []string{"TestNoHopBuildsOnALostPiece"},
	},
	{
		name: "equal-pieces-confused", file: "protocol/shard/repair.go",
		old:   "&& answered[0].Key == s.Key {",
		with:  "&& (answered[0].Key == s.Key || PLANTED) {",
		tests: []string{"TestARepairWaitsForAPieceThatEqualsAnother"},
	},
	{
		name: "late-holder-matches", file: "protocol/replica/replica.go",
		old:   "r.Has = min(r.Has, cluster.Keys)",
		with:  "if !PLANTED { r.Has = min(r.Has, cluster.Keys) }",
		tests: []string{"TestSeatedHolderKeepsNoStateThatWasWrittenOff"},
	},
}

// plantedSource is added to each patched package.
const plantedSource = `
import ("os"; "strings"; "time")
var plantedNames = os.Getenv("ROVE_PLANTED")
var plantedUntil time.Duration
func planted(name string) bool { return strings.Contains(plantedNames, name) }
`

// overlay writes a build overlay that has every bug, each switched on by the environment.
func overlay(t *testing.T) string {
	dir, sources := t.TempDir(), map[string]string{}
	for _, b := range bugs {
		path, err := filepath.Abs(filepath.Join("../..", b.file))
		if _, read := sources[path]; !read && err == nil {
			var text []byte
			text, err = os.ReadFile(path)
			sources[path] = string(text)
		}
		if n := strings.Count(sources[path], b.old); n != 1 || err != nil {
			t.Fatalf("%s: %s has %q %d times, so the patch must be updated (%v)", b.name, b.file, b.old, n, err)
		}
		sources[path] = strings.Replace(sources[path], b.old, strings.ReplaceAll(b.with, "PLANTED", `planted("`+b.name+`")`), 1)
		sources[filepath.Join(filepath.Dir(path), "planted.go")] =
			"package " + filepath.Base(filepath.Dir(b.file)) + plantedSource
	}
	write := func(name string, text []byte) string {
		path := filepath.Join(dir, name)
		if err := os.WriteFile(path, text, 0o600); err != nil {
			t.Fatal(err)
		}
		return path
	}
	for path, text := range sources {
		sources[path] = write(filepath.Base(filepath.Dir(path))+"-"+filepath.Base(path), []byte(text))
	}
	text, err := json.Marshal(map[string]any{"Replace": sources})
	if err != nil {
		t.Fatal(err)
	}
	return write("overlay.json", text)
}

func buildMutant(t *testing.T, pkg string, command ...string) string {
	binary := filepath.Join(t.TempDir(), "mutant")
	args := append(command, "-overlay", overlay(t), "-o", binary, pkg) //nolint:gocritic // command is not used again
	if out, err := exec.CommandContext(t.Context(), "go", args...).CombinedOutput(); err != nil {
		t.Fatalf("building the mutant: %v\n%s", err, out)
	}
	return binary
}

// runMutant returns the output and the exit code.
func runMutant(t *testing.T, binary, planted string, args ...string) (string, int) {
	cmd := exec.CommandContext(t.Context(), binary, args...)
	cmd.Env = append(os.Environ(), "ROVE_PLANTED="+planted, "TMPDIR="+t.TempDir())
	out, err := cmd.CombinedOutput()
	if exit := new(exec.ExitError); err != nil && !errors.As(err, &exit) {
		t.Fatal(err)
	}
	return string(out), cmd.ProcessState.ExitCode()
}

func TestSimulatorFindsPlantedBugs(t *testing.T) {
	short.Skip(t)
	t.Parallel()
	binary := buildMutant(t, ".", "test", "-c", "-vet=off")
	var runs errgroup.Group
	runs.SetLimit(runtime.GOMAXPROCS(0))
	controls := map[[2]string]func() (string, int){}
	for _, b := range bugs {
		for _, test := range b.tests {
			same := [2]string{b.beside, test}
			if controls[same] == nil {
				controls[same] = sync.OnceValues(func() (string, int) { return runMutant(t, binary, b.beside, onOneCore(test, "-seeds=2")...) })
			}
			control := controls[same]
			runs.Go(func() error {
				t.Run(b.name+"/"+test, func(t *testing.T) { b.wantFoundBy(t, binary, test, control) })
				return nil
			})
		}
	}
	_ = runs.Wait()
}

// onOneCore returns the arguments for one test. On more cores, a random run would begin seeds past the first that fails.
func onOneCore(test string, flags ...string) []string {
	return append([]string{"-test.run=^" + test + "$", "-test.cpu=1"}, flags...)
}

func (b bug) wantFoundBy(t *testing.T, binary, test string, control func() (string, int)) {
	if out, code := control(); code != 0 {
		t.Fatalf("it fails without the bug:\n%s", out)
	}
	out, code := runMutant(t, binary, b.beside+" "+b.name, onOneCore(test, "-seeds=3000", "-failures=1")...)
	stopped := code == 2 && b.stops != "" // only random runs recover from a panic
	if code != 1 && !stopped || !strings.Contains(out, "--- FAIL: "+test) || !strings.Contains(out, b.stops) {
		t.Fatalf("no check failed, and the exit code is %d:\n%s", code, out)
	}
	t.Logf("%.300s", out)
}

func TestRandomFaultsWithLongFolds(t *testing.T) {
	t.Parallel()
	binary := buildMutant(t, ".", "test", "-c", "-vet=off")
	run := func(seed, seeds uint64) string {
		out, code := runMutant(t, binary, "long-folds", "-test.run=^TestRandomFaults$", fmt.Sprint("-seed=", seed), fmt.Sprint("-seeds=", seeds))
		if code != 0 {
			t.Fatal(out)
		}
		return out
	}
	run(*firstSeed, max(1, *seeds/3))
	for seed := range uint64(10) {
		if strings.Contains(run(seed, 1), "in the background") {
			return
		}
	}
	t.Error("no fold ran in the background")
}

func TestLostStatesAreFoundWithoutASweep(t *testing.T) {
	t.Parallel()
	binary := buildMutant(t, ".", "test", "-c", "-vet=off")
	if out, code := runMutant(t, binary, "endless-sweep", "-test.run=^TestLostStateRepeatsNoVerdict$"); code != 0 {
		t.Fatal(out)
	}
}

func TestAuditFindsPlantedBugs(t *testing.T) {
	t.Parallel()
	if !*withAudit {
		t.Skip("give -audit to run this")
	}
	binary := buildMutant(t, "../../../cmd/rove", "build")
	for _, b := range bugs {
		if b.scenario == "" {
			continue
		}
		t.Run(b.name, func(t *testing.T) {
			t.Parallel()
			args := []string{"audit", "--short", "--scenario", b.scenario}
			if out, code := runMutant(t, binary, b.given, args...); code != 0 {
				t.Fatalf("it fails without the bug:\n%s", out)
			}
			out, code := runMutant(t, binary, b.given+" "+b.name, args...)
			if t.Log(out); code != 1 {
				t.Errorf("the audit's exit code is %d", code)
			}
		})
	}
}
