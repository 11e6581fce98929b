#!/usr/bin/env bash
# Runs 3,000 channels of mixed sources, some in low latency, in five pools. Prints one line per run.
# Usage: benchmarks/streams/run.sh SPARECAST [sim|bench] [flags of that command]
# PERCENTAGES (of low-latency channels) and POOLS select the runs. journal/stream-admission.md has results.
set -euo pipefail
binary=$1 tool=${2:-sim}
shift $(($# > 1 ? 2 : 1))
directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT

print_channels() {
  local percentage=$1 name count settings
  while read -r name count settings; do
    if ((percentage > 0)); then echo "  - {name: ${name}_low, count: $((count * percentage / 100)), $settings, latency_mode: low, lifetime: 20m}"; fi
    if ((percentage < 100)); then echo "  - {name: $name, count: $((count * (100 - percentage) / 100)), $settings, lifetime: 20m}"; fi
  done <<EOF
large 1350 source: 1080p60, jitter: 50ms
long_gop 600 source: 1080p60, keyframe_interval: 4s
medium 600 source: 720p60, keyframe_interval: 1s
small 450 source: 720p30
EOF
}

# The counts give a slot of speed 1 the core of docs/sizing.md.
print_pool() {
  local one_slot='speed: [0.6, 1.4], round_trip: 10ms, lifetime: 10m' four_slots='slots: 4, speed: [0.7, 1.3], round_trip: 10ms, lifetime: 10m'
  case $1 in
  one-slot) printf '%s\n' 'load: 1.3' "workers: [{name: runners, count: 3034, $one_slot}]" ;;
  four-slots) printf '%s\n' 'load: 1.6' "workers: [{name: runners, count: 616, $four_slots}]" ;;
  loss) printf '%s\n' 'load: 0.8' "workers: [{name: runners, count: 4930, $one_slot}]" \
    'events: [{at: 30s, action: kill, target: runners, fraction: 0.4, duration: 25s}]' ;;
  slowdown) printf '%s\n' 'load: 0.85' "workers: [{name: runners, count: 1160, $four_slots}]" \
    'events: [{at: 30s, action: slow, target: runners, fraction: 0.6, factor: 0.4, duration: 15s}]' ;;
  pauses) printf '%s\n' 'load: 1.1' 'workers:' '  - {name: runners, count: 1505, speed: [0.7, 1.4], lifetime: 10m}' \
    '  - {name: hosts, count: 224, slots: 8, speed: [0.7, 1.3], round_trip: 20ms}' '  - {name: distant, count: 286, slots: 2, speed: [0.3, 0.7], round_trip: 100ms}' \
    'events: [{at: 30s, action: pause, target: workers, fraction: 0.2, duration: 3s, period: 25s, repeat_count: 2}]' ;;
  esac
}

for pool in ${POOLS:-one-slot four-slots loss slowdown pauses}; do
  for percentage in ${PERCENTAGES:-0 10 50 100}; do
    { printf '%s\n' 'duration: 90s' 'decode_cost: 0.15' 'viewers: {count: 400000, zipf: 1.1}' 'channels:' && print_channels "$percentage" && print_pool "$pool"; } >"$directory/scenario.yaml"
    rm -f "$directory/report.json"
    "$binary" "$tool" "$directory/scenario.yaml" --report "$directory/report.json" "$@" >/dev/null || true # The line lists the violations.
    jq -c --arg pool "$pool" --argjson percentage "$percentage" \
      '{$pool, $percentage, capacity_share, missed_share, lowest_missed: .renditions["160p30"].missed, append_interval_ms_max, violation_counts}' "$directory/report.json"
  done
done
