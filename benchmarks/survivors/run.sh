#!/usr/bin/env bash
# Fails one of three servers at second 24, at peak counts, and prints how the other two carry the load (journal/survivor-retries.md).
# Run it under taskset with the load tool's CPUs. BINARY may be of an earlier release. The data goes to $TMPDIR.
#
#   restart, wipe, kill   That fault of the server with the most jobs.
#   zone                  The server and a third of the workers are killed.
#
# LOW_COUNT is the number of channels in low latency (default 0). BUSY_CPUS lists CPUs, separated by spaces, that
# each run a busy loop from second 22 to 42. REPORT names a file that receives the report.
set -euo pipefail

if (($# < 2)); then
  echo "usage: $0 BINARY restart|wipe|kill|zone [BENCH_FLAG...]" >&2
  exit 2
fi
binary=$1 case_name=$2 low_count=${LOW_COUNT:-0}
shift 2
case $case_name in
restart) events='{at: 24s, action: restart, target: job_server, duration: 5s}' ;;
wipe | kill) events="{at: 24s, action: $case_name, target: job_server, duration: 15s}" ;;
zone) events='{at: 24s, action: kill, target: job_server}, {at: 24s, action: kill, target: runners, fraction: 0.333}' ;;
*)
  echo "case is $case_name, expected restart, wipe, kill or zone" >&2
  exit 2
  ;;
esac
channels="{name: streams, count: $((3000 - low_count))}"
((low_count == 0)) || channels="{name: popular, count: $low_count, latency_mode: low}, $channels"

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
report=${REPORT:-$directory/report.json}
cat >"$directory/survivors.yaml" <<END
duration: 52s
seed: 1
load: 0.8
channels: [$channels]
workers: [{name: runners, count: 5000, speed: [0.6, 1.4], lifetime: 10m}]
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events: [$events]
END

# Reads the load tool's progress, whose lines begin with the scenario's time.
run_busy_loops() {
  local seconds word
  while read -r seconds word _ && [[ $word != uploads ]]; do :; done
  sleep "$(awk -v now="${seconds%s}" 'BEGIN { print 22 - now }')"
  for cpu in ${BUSY_CPUS:-}; do
    timeout 20 taskset -c "$cpu" sh -c 'while :; do :; done' &
  done
  cat >/dev/null
}
"$binary" bench "$directory/survivors.yaml" --tls --payload-scale 0.01 --viewer-sample 0.001 --data-dir "$directory" \
  --report "$report" "$@" 2>&1 | tee "${OUTPUT:-$directory/output}" | run_busy_loops || tail -n 1 "${OUTPUT:-$directory/output}" | cut -c -160
jq -r --arg name "$case_name" -f "$(dirname "$0")/summary.jq" "$report"
