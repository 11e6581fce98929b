#!/usr/bin/env bash
# Runs a scenario on three servers with TLS, and prints each server's use of resources every minute (journal/endurance.md).
# Run it under taskset with the load tool's CPUs. SERVER_CPUS lists the servers' CPUs. The data goes to $TMPDIR.
# OUTPUT_DIRECTORY receives the report, the logs, and each minute's heap profile of the first server.
set -euo pipefail

if (($# < 3)); then
  echo "usage: $0 BINARY SCENARIO OUTPUT_DIRECTORY [BENCH_FLAG...]" >&2
  exit 2
fi
binary=$1 scenario=$2 output=$3 base_port=${BASE_PORT:-9100}
shift 3
mkdir -p "$output"
directory=$(mktemp -d)
pids=() servers=() urls=()
trap 'kill "${pids[@]}" 2>/dev/null; wait; rm -rf "$directory"' EXIT

for index in 0 1 2; do
  servers+=("--server=s$index=127.0.0.1:$((base_port + 10 * index))")
  urls+=("--server=s$index=https://127.0.0.1:$((base_port + 10 * index))")
done
"$binary" init --encoder synthetic --output-dir "$directory/config" --data-dir "$directory/data" "${servers[@]}" >/dev/null
mkdir "$directory/archive"
for index in 0 1 2; do
  taskset -c "$SERVER_CPUS" "$binary" server --config "$directory/config/s$index/sparecast.yaml" --set "archive.url=file://$directory/archive" \
    --set limits.utilization=0 --profile-listen "127.0.0.1:$((base_port + 30 + index))" >"$output/s$index.log" 2>&1 &
  pids+=($!)
done
for index in 0 1 2; do
  curl -sf -o /dev/null --retry 30 --retry-all-errors --retry-delay 1 --cacert "$directory/config/ca.crt" "https://127.0.0.1:$((base_port + 10 * index))/readyz"
done

print_usage() {
  local minute=0 index ticks previous=(0 0 0)
  echo "minute server cores rss_mib heap_mib goroutines descriptors disk_mib"
  while sleep 60; do
    minute=$((minute + 1))
    for index in 0 1 2; do
      local pid=${pids[index]} profiles=http://127.0.0.1:$((base_port + 30 + index))/debug/pprof
      ticks=$(awk '{ print $14 + $15 }' "/proc/$pid/stat")
      echo "$minute s$index $(awk -v ticks=$((ticks - previous[index])) 'BEGIN { printf "%.2f", ticks / 6000 }')" \
        "$(awk '/VmRSS/ { print int($2 / 1024) }' "/proc/$pid/status")" \
        "$(curl -s "$profiles/heap?debug=1" | awk '/^# HeapAlloc/ { print int($4 / 1048576) }')" \
        "$(curl -s "$profiles/goroutine?debug=1" | awk 'NR == 1 { print $4 }')" \
        "$(find "/proc/$pid/fd" -mindepth 1 2>/dev/null | wc -l)" "$(du -sm "$directory/data/s$index" 2>/dev/null | cut -f 1)"
      previous[index]=$ticks
    done
    curl -s -o "$output/heap-$minute.pprof" "http://127.0.0.1:$((base_port + 30))/debug/pprof/heap"
  done
}
print_usage &
pids+=($!)
"$binary" bench "$scenario" "${urls[@]}" --ca-file "$directory/config/ca.crt" --admin-token-file "$directory/config/admin.token" \
  --join-token-file "$directory/config/join.token" --report "$output/report.json" "$@" >"$output/bench.log" 2>&1
