#!/usr/bin/env bash
# Times the commands that close an incident, on three nodes with VERDICTS verdicts of which OPEN are violations.
# Usage: bench/incident.sh ROVE VERDICTS OPEN [PORT]
set -euo pipefail
rove=$1 verdicts=$2 open=$3 port=${4:-7701}
dir=$(mktemp -d)
export ROVE_URL=http://127.0.0.1:$port ROVE_SPOOL=$dir/spool TIMEFORMAT=%R
echo '{entity: order, ends: [shipped], rules: [{name: paid, when: shipped, assert: "sum(\"shipped\", attrs.due) == 0"}]}' >"$dir/rules.yaml"
"$rove" up --nodes 3 --port "$port" --data "$dir/nodes" --rules "$dir/rules.yaml" >"$dir/log" 2>&1 &
trap 'kill $! && wait; rm -rf "$dir"' EXIT
until "$rove" rules 2>/dev/null | grep -q paid; do sleep 0.2; done
awk -v n="$verdicts" -v every=$((verdicts / open)) 'BEGIN { for (i = 0; i < n; i++)
	printf "{\"entity\":\"order\",\"key\":\"o-%d\",\"type\":\"shipped\",\"source\":\"depot\",\"seq\":1,\"attrs\":{\"due\":%d}}\n", i, i % every == 0 }' |
	"$rove" emit >/dev/null

# timed NAME COMMAND... prints the seconds and the lines of output, which it leaves in $dir/out.
timed() {
	local took
	took=$({ time "${@:2}" >"$dir/out" 2>"$dir/errors" || cat "$dir/errors" >&2; } 2>&1)
	echo "$1: $took s, $(wc -l <"$dir/out") lines"
}
timed "list the open" "$rove" verdicts --open
cp "$dir/out" "$dir/open"
timed "newest 100 open" "$rove" verdicts --open --newest 100
timed "count the open" "$rove" verdicts --open --group-by rule
timed "token" "$rove" token order o-0
timed "resolve one" "$rove" resolve --as fixed "$(tail -1 "$dir/open" | cut -d'"' -f4)"
head -10000 "$dir/open" >"$dir/some"
timed "resolve up to 10,000" "$rove" resolve - --as accepted --note INC-42 <"$dir/some"
timed "resolve all anew" "$rove" resolve - --as fixed --note INC-43 <"$dir/open"
timed "list none open" "$rove" verdicts --open
timed "newest, none open" "$rove" verdicts --open --newest 100
timed "count, none open" "$rove" verdicts --open --group-by rule
