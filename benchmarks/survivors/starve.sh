#!/usr/bin/env bash
# Fails one of three servers at second 24, and limits the servers' CPU time from second 22 to 42 with a cgroup quota
# (journal/essential-first.md). It needs root. Run it under taskset with the load tool's CPUs.
#
# Each CPU_LIST, such as 0-3, belongs to one server. The counts follow their size: four CPUs each carry the peak.
#
#   CPU_SHARE   The share of its CPUs that a server keeps (default 0.5).
#   CHANNELS    The channels per CPU of one server (default 750). Workers and viewers scale with them.
#   CONTROL=1   The ladder has only its lowest rendition, which shows whether the essential work fits.
#
# The variables of run.sh apply too.
set -euo pipefail

if (($# < 5)); then
  echo "usage: $0 BINARY CASE CPU_LIST CPU_LIST CPU_LIST [BENCH_FLAG...]" >&2
  exit 2
fi
binary=$1 case_name=$2 cpu_count=$(taskset -c "$3" nproc)
flags=(--server-cpus "$3" --server-cpus "$4" --server-cpus "$5")
shift 5
if [[ -n ${CONTROL:-} ]]; then
  flags+=(--set 'ladder=[{name: 160p30, width: 284, height: 160, frame_rate: 30, bitrate: 230000}]')
  export LOAD=0.0144 # The workers keep their speed.
fi
scale=$(awk -v count="$((cpu_count * ${CHANNELS:-750}))" 'BEGIN { print count / 3000 }')
CPU_LIMIT=$(awk -v count="$cpu_count" -v share="${CPU_SHARE:-0.5}" 'BEGIN { print count * share }') \
  exec "$(dirname "$0")/run.sh" "$binary" "$case_name" --scale "$scale" "${flags[@]}" "$@"
