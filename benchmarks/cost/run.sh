#!/usr/bin/env bash
# Measures the servers' cost per source segment in one case of docs/performance.md, with TLS, and prints one line.
# Run it under taskset with the load tool's CPUs. BINARY may be of an earlier release. The data goes to $TMPDIR.
#
#   cpu     Real bytes on 3 servers; give them 4 cores.
#   bytes   Real bytes on 12 servers.
#   six     50 channels for each of 6 servers, with 1% of the bytes.
#   sixty   The same for each of 60 servers.
#   peak    3,000 channels and 5,000 workers on 3 servers, with 1% of the bytes.
set -euo pipefail

if (($# < 3)); then
  echo "usage: $0 BINARY cpu|bytes|six|sixty|peak SERVER_CPUS [BENCH_FLAG...]" >&2
  exit 2
fi
binary=$1 case_name=$2 server_cpus=$3
shift 3
case $case_name in
cpu) server_count=3 channel_count=160 flags=(--viewer-sample 0) ;;
bytes) server_count=12 channel_count=160 flags=(--viewer-sample 0) ;;
six) server_count=6 channel_count=300 flags=(--viewer-sample 0 --payload-scale 0.01) ;;
sixty) server_count=60 channel_count=3000 flags=(--viewer-sample 0 --payload-scale 0.01) ;;
peak) server_count=3 channel_count=3000 flags=(--payload-scale 0.01) ;;
*)
  echo "case is $case_name, expected cpu, bytes, six, sixty or peak" >&2
  exit 2
  ;;
esac

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
cat >"$directory/cost.yaml" <<END
duration: 40s
seed: $RANDOM
load: 0.8
channels: [{name: streams, count: $channel_count}]
workers: [{name: runners, count: $((channel_count * 5 / 3)), speed: [0.6, 1.4]}]
viewers: {count: 400000, zipf: 1.1, link_mbps: [2, 30]}
END
status=0
"$binary" bench "$directory/cost.yaml" --tls --servers "$server_count" --server-cpus "$server_cpus" --data-dir "$directory" \
  "${flags[@]}" "$@" >"$directory/output" 2>&1 || status=$?
awk -v label="$case_name exit=$status" '
  $1 ~ /^(violations|capacity_share|source_publish_ms_p99|server_.*)$/ && NF == 2 { figures = figures " " $1 "=" $2 }
  END { print label figures }' "$directory/output"
((status == 0)) || tail -n 1 "$directory/output" >&2
exit "$status"
