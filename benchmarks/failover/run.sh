#!/usr/bin/env bash
# Runs each server fault on a new cluster of three, at the counts of scenarios/server-faults.yaml, and prints one line per fault
# (journal/failover-delay.md). Run it under taskset with the load tool's CPUs. The data goes to $TMPDIR.
#
# ACTIONS (default: kill pause wipe partition restart) and TARGETS (default: follower_server leader_server) select the faults.
# Release 0.4.0 knows neither target; give it TARGETS=job_server. The fault begins at second FAULT_SECOND (default 24) and lasts 10 s.
# RESULTS names a directory that receives the reports, the outputs and the servers' logs.
set -euo pipefail

if (($# < 1)); then
  echo "usage: $0 BINARY [BENCH_FLAG...], such as --scale 0.25 --server-cpus 0-3" >&2
  exit 2
fi
binary=$1 fault_second=${FAULT_SECOND:-24}
shift
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
results=${RESULTS:-$directory}
mkdir -p "$results"

for action in ${ACTIONS:-kill pause wipe partition restart}; do
  for target in ${TARGETS:-follower_server leader_server}; do
    name=$action-${target%_server}
    cat >"$directory/$name.yaml" <<END
duration: $((fault_second + 24))s
seed: 1
load: 0.8
channels: [{name: streams, count: 3000}]
workers: [{name: runners, count: 5000, speed: [0.6, 1.4], lifetime: 10m}]
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events: [{at: ${fault_second}s, action: $action, target: $target, duration: 10s}]
END
    rm -f "$results/$name.json"
    "$binary" bench "$directory/$name.yaml" --tls --payload-scale 0.01 --viewer-sample 0.001 --data-dir "$directory" --keep-logs \
      --report "$results/$name.json" "$@" >"$results/$name.txt" 2>&1 || true
    rm -rf "$results/$name-logs"
    mv "$directory"/sparecast-bench-* "$results/$name-logs" 2>/dev/null || true
    if [[ ! -s $results/$name.json ]]; then
      echo "$name: $(tail -n 1 "$results/$name.txt" | cut -c -160)"
      continue
    fi
    # The failed server's own verdict counts too.
    slow_count=$(grep -rlE 'slowness changed.*slow"?[=:]true' "$results/$name-logs" | wc -l || true)
    jq -r --arg name "$name" --argjson slow_count "$slow_count" -f "$(dirname "$0")/summary.jq" "$results/$name.json"
  done
done
