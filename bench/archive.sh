#!/usr/bin/env bash
# Measures rove archive beside five nodes, and rove check on its files. See docs/operating/archive.md.
#   bench/archive.sh ROVE live [RATE [PARTS]]   the Kestrel workload for 15 s, with no archiver if PARTS is 0
#   bench/archive.sh ROVE week [RATE]           a day and a week, each hour of which repeats 3 s of that workload
# The archivers' metrics are on the ports after PORT, and CORES are those of the backtest.
set -euo pipefail
rove=$(realpath "$1") mode=$2 rate=${3:-100000} parts=${4:-1} port=${PORT:-7750} cores=${CORES:-0-15}
dir=$(mktemp -d) seconds=15 archivers=()
trap 'kill $(jobs -p) 2>/dev/null || true; wait; rm -rf "$dir"' EXIT
cd "$dir"
export ROVE_URL ROVE_SPOOL=off

metric() { curl -s "$2/metrics" | awk -v name="$1" '$1 == name { printf "%.2f\n", $2 }'; }
nodes_cpu() { for url in ${ROVE_URL//,/ }; do metric process_cpu_seconds_total "$url"; done | awk '{ s += $1 } END { print s }'; }

# backtest NAME ARGS... leaves its verdicts in the file out.
backtest() {
	python3 - "$1" taskset -c "$cores" "$rove" check "${@:2}" <<-'PYTHON'
		import re, resource, subprocess, sys, time
		began = time.time()
		notes = subprocess.run(sys.argv[2:], stdout=open("out", "w"), stderr=subprocess.PIPE, text=True).stderr
		took, used = time.time() - began, resource.getrusage(resource.RUSAGE_CHILDREN)
		events = int(re.search(r"checked (\d+)", notes)[1])
		print(f"{sys.argv[1]}: {events} events in {took:.2f} s, {events / took / 1e6:.2f} M/s, "
		      f"{(used.ru_utime + used.ru_stime) / took:.1f} cores, {used.ru_maxrss >> 10} MiB")
	PYTHON
}

outcomes() { sed -E 's/^\{"id":"([^"]*)".*"outcome":"([a-z]*)","reason":"([a-z_]*)".*/\1 \2 \3/' | LC_ALL=C sort; }

# hour N DIR writes the sample again with other keys and a later time, and 10,000 events of a key that never ends.
hour() {
	local at before stem
	at=$(date -ud "2026-01-01 +$1 hours" +%FT%H) before=$(date -ud "2026-01-01 $(($1 - 1)) hours" +%FT%H:00:00Z)
	stem=$2/$at-00-00Z.1of1
	[ "$1" -gt 0 ] || before=0001-01-01T00:00:00Z
	{
		sed -E "s/\"key\":\"/&$1-/; s/(\"arrived\":\")[^:]*/\1$at/" sample
		seq -f "{\"entity\":\"parcel\",\"key\":\"endless\",\"type\":\"scanned\",\"source\":\"s\",\"seq\":%.0f,\"arrived\":\"$at:00:00Z\"}" $(($1 * 10000 + 1)) $(($1 * 10000 + 10000))
	} | gzip -1 >"$stem.events.jsonl.gz"
	cp archive/*.in-force.jsonl.gz "$stem.in-force.jsonl.gz"
	jq --arg at "$at" --arg before "$before" '.start = $at + ":00:00Z" | .through = $at + ":59:59Z" | .previous = $before | .marks = 0 | del(.clock)' archive/*.json >"$stem.json"
}

"$rove" up --port 0 >up.json 2>up.log &
until [ -s up.json ]; do sleep 0.5; done
ROVE_URL=$(jq -r '[.nodes[].url] | join(",")' up.json)
for part in $(seq "$parts"); do
	"$rove" archive archive --part "$part/$parts" --metrics "127.0.0.1:$((port + part))" 2>"archive-$part.log" &
	archivers+=($!)
done
[ "$mode" = live ] || seconds=2
before=$(nodes_cpu)
"$rove" load --rate "$rate" --warmup 1s --duration "${seconds}s" --live $((rate / 5)) --seed "$RANDOM" --json >load.json 2>load.log &
load=$! lag=0
while kill -0 $load 2>/dev/null; do
	sleep 0.7
	for part in $(seq "$parts"); do
		lag=$(metric rove_archive_through_seconds "127.0.0.1:$((port + part))") && echo "$(date +%s.%N) $lag"
	done >>lags
done
wait $load || tail -n 3 load.log
echo "nodes: $(awk "BEGIN { print $(nodes_cpu) - $before }") s of CPU; $(jq -r '"\(.events_per_s) events/s, p50 \(.to_verdict.p50_ms) ms, p99 \(.to_verdict.p99_ms) ms"' load.json)"
[ "$parts" -gt 0 ] || exit 0
echo "archiver 1/$parts: $(metric process_cpu_seconds_total "127.0.0.1:$((port + 1))") s of CPU, $(awk '/VmHWM/ { print int($2 / 1024) }' "/proc/${archivers[0]}/status") MiB," \
	"at most $(awk '$2 > 0 && $1 - $2 > most { most = $1 - $2 } END { printf "%.1f", most }' lags) s behind"
sleep 3
kill "${archivers[@]}" && wait "${archivers[@]}"
kill %1 && wait %1 || true
jq -rs '(map(.files.events.lines) | add) as $n | "\($n) events, \(map(.files.events.bytes) | add / $n | round) bytes each, \(map(.files.verdicts.lines) | add) verdicts, \(map(.gaps[]) | length) gaps"' archive/*.json

if [ "$mode" = live ]; then
	backtest backtest archive
	echo "verdicts that differ from the cluster's: $(LC_ALL=C comm -3 <(outcomes <out) <(zcat archive/*.verdicts.jsonl.gz | outcomes) | wc -l)"
	exit
fi
zcat archive/*.events.jsonl.gz >sample
mkdir day week small
export -f hour
seq 0 167 | xargs -P "$(nproc)" -I N bash -c 'hour N week'
ln week/2026-01-01T* day
head -n 1000 sample >small/"$(basename archive/*.events.jsonl.gz .gz)"
cp archive/*.json archive/*.in-force.jsonl.gz small
backtest small small
backtest day day
backtest week week
