#!/usr/bin/env bash
# Fails one of three servers at second 24, at peak counts, and prints how the other two carry the load (journal/survivor-retries.md).
# Run it under taskset with the load tool's CPUs. BINARY may be of an earlier release. The data goes to $TMPDIR.
#
#   restart, wipe, kill   That fault of the server with the most jobs.
#   zone                  The server and a third of the workers are killed.
#
# LOW_COUNT is the number of channels in low latency (default 0). BUSY_CPUS lists CPUs, separated by spaces, that
# each run a busy loop from second 22 to 42. CPU_LIMIT is a cgroup quota, in cores, for each server in the same period.
# LOAD is the share of the workers' capacity that the ladders need (default 0.8). REPORT names a file that receives the report.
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
load: ${LOAD:-0.8}
channels: [$channels]
workers: [{name: runners, count: 5000, speed: [0.6, 1.4], lifetime: 10m}]
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
events: [$events]
END

# The period is a tenth of the kernel's default, so that a server is slow rather than paused.
limit_cpu_time() {
  local root=/sys/fs/cgroup groups=() group pid quota
  quota=$(awk -v cores="$CPU_LIMIT" 'BEGIN { print int(cores * 10000) }')
  [[ -e $root/cgroup.controllers ]] || root+=/cpu
  for pid in $(pgrep -f -- " server .*$directory/"); do
    group=$root/${CGROUP_PREFIX:-sparecast}-$pid
    mkdir "$group"
    groups+=("$group")
    if [[ -e $group/cpu.max ]]; then
      echo "$quota 10000" >"$group/cpu.max"
    else
      echo 10000 >"$group/cpu.cfs_period_us"
      echo "$quota" >"$group/cpu.cfs_quota_us"
    fi
    echo "$pid" >"$group/cgroup.procs"
  done
  ((${#groups[@]} == 3)) || echo "the quota applies to ${#groups[@]} servers, expected 3" >&2
  sleep 20
  for group in "${groups[@]}"; do
    while read -r pid; do echo "$pid" >"$root/cgroup.procs"; done <"$group/cgroup.procs"
    rmdir "$group"
  done
}

# Reads the load tool's progress, whose lines begin with the scenario's time.
take_cpu_time() {
  local seconds word
  while read -r seconds word _ && [[ $word != uploads ]]; do :; done
  sleep "$(awk -v now="${seconds%s}" 'BEGIN { print 22 - now }')"
  for cpu in ${BUSY_CPUS:-}; do
    timeout 20 taskset -c "$cpu" sh -c 'while :; do :; done' &
  done
  [[ -z ${CPU_LIMIT:-} ]] || limit_cpu_time &
  cat >/dev/null
  wait
}
"$binary" bench "$directory/survivors.yaml" --tls --payload-scale 0.01 --viewer-sample 0.001 --data-dir "$directory" \
  --report "$report" "$@" 2>&1 | tee "${OUTPUT:-$directory/output}" | take_cpu_time || tail -n 1 "${OUTPUT:-$directory/output}" | cut -c -160
jq -r --arg name "$case_name" -f "$(dirname "$0")/summary.jq" "$report"
