#!/usr/bin/env bash
# Rewrites cmd/sparecast/server.pgo, the profile with which `make build` optimizes the servers' hot code (journal/cost-per-request.md).
# A stale profile only gains less, so renew it for a release. This needs three idle cores, the ports FIRST_PORT to
# FIRST_PORT + 29, and a minute. Run it in the repository's root.
set -euo pipefail

first_port=${FIRST_PORT:-8100}
directory=$(mktemp -d)
trap 'kill -KILL $(jobs -p) 2>/dev/null; wait 2>/dev/null; rm -rf "$directory"' EXIT

binary=$directory/sparecast
CGO_ENABLED=0 go build -trimpath -o "$binary" ./cmd/sparecast

init_flags=() bench_flags=() profile_urls=()
for index in 0 1 2; do
  init_flags+=(--server "s$index=127.0.0.1:$((first_port + 10 * index))")
  bench_flags+=(--server "s$index=https://127.0.0.1:$((first_port + 10 * index))")
  profile_urls+=("http://127.0.0.1:$((first_port + 10 * index + 9))/debug/pprof/profile?seconds=40")
done
"$binary" init --encoder synthetic "${init_flags[@]}" --set limits.utilization=0 --output-dir "$directory/cluster" --data-dir "$directory/data" >/dev/null 2>&1
for index in 0 1 2; do
  "$binary" server --config "$directory/cluster/s$index/sparecast.yaml" --profile-listen "127.0.0.1:$((first_port + 10 * index + 9))" 2>/dev/null &
done
sleep 5

cat >"$directory/pgo.yaml" <<END
duration: 55s
seed: 1
load: 0.8
channels: [{name: streams, count: 300}]
workers: [{name: runners, count: 500, speed: [0.6, 1.4]}]
viewers: {count: 100, zipf: 1.1, link_mbps: [2, 30]}
END
(sleep 12 && PPROF_TMPDIR=$directory go tool pprof -proto -output "$directory/server.pgo" "${profile_urls[@]}") &
profiler=$!
"$binary" bench "$directory/pgo.yaml" "${bench_flags[@]}" --payload-scale 0.01 --viewer-sample 1 --ca-file "$directory/cluster/ca.crt" \
  --admin-token-file "$directory/cluster/admin.token" --join-token-file "$directory/cluster/join.token"
wait "$profiler"
mv "$directory/server.pgo" cmd/sparecast/server.pgo
