#!/usr/bin/env bash
# Measures how long three servers of one core need to recover from an overload that ends at 36 s, and prints one line.
# Run it under taskset with the load tool's CPUs. BINARY may be of an earlier release. The data goes to $TMPDIR.
#
#   flood       From 16 s, four times the 450 live channels try to start.
#   starvation  From 28 s, six busy loops run on each server's core.
#   both        The busy loops run during a flood that never ends.
set -euo pipefail

if (($# < 5)); then
  echo "usage: $0 BINARY flood|starvation|both CPU CPU CPU [BENCH_FLAG...]" >&2
  exit 2
fi
binary=$1 case_name=$2 server_cpus=("$3" "$4" "$5")
shift 5
case $case_name in
flood) loop_count=0 events='{at: 16s, action: add, target: streams, fraction: 4, ramp: 1s, duration: 19s}' ;;
starvation) loop_count=6 events='' ;;
both) loop_count=6 events='{at: 16s, action: add, target: streams, fraction: 4, ramp: 1s}' ;;
*)
  echo "case is $case_name, expected flood, starvation or both" >&2
  exit 2
  ;;
esac

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cat >"$directory/recovery.yaml" <<END
duration: 76s
seed: $RANDOM
load: 0.3
channels: [{name: streams, count: 450}]
workers: [{name: runners, count: 750, slots: 2, speed: [0.6, 1.4]}]
events: [$events]
END

# Reads the load tool's progress, whose lines begin with the scenario's time.
run_busy_loops() {
  local seconds word
  while read -r seconds word _ && [[ $word != uploads ]]; do :; done
  sleep "$(awk -v now="${seconds%s}" 'BEGIN { print 28 - now }')"
  for cpu in "${server_cpus[@]}"; do
    for ((index = 0; index < loop_count; index++)); do
      timeout 8 taskset -c "$cpu" sh -c 'while :; do :; done' &
    done
  done
  cat >/dev/null
}
# The overload itself violates promises, so the exit status says nothing.
"$binary" bench "$directory/recovery.yaml" --tls --payload-scale 0.01 --allow-refusals "${server_cpus[@]/#/--server-cpus=}" \
  --data-dir "$directory" --report "$directory/report.json" "$@" 2>&1 | tee "$directory/output" | run_busy_loops || true
if [[ ! -s $directory/report.json ]]; then
  tail -n 1 "$directory/output" >&2
  exit 1
fi
# A source that no reader saw has no entry in the lowest rendition. A result of 40 means never.
jq -r --arg name "$case_name" '
  def count_entries: .renditions["160p30"] | .published + .shed + .missed;
  def measure_recovery(is_affected): [36, (.timeline[:76][] | select(is_affected) | .second + 1)] | max - 36;
  "\($name) channels=\([.timeline[20:24][].source_segments] | add)" +
  " sources_s=\(measure_recovery((.source_publish_ms_max // 0) > 3000 or count_entries < 0.98 * .source_segments))" +
  " ladder_s=\(measure_recovery(([.renditions[].published] | min) < 0.98 * .source_segments))" +
  " lowest_gaps=\(.renditions["160p30"].missed) slowest_source_ms=\(.source_publish_ms_max)"' "$directory/report.json"
