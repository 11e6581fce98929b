#!/usr/bin/env bash
# Runs run.sh with the same arguments, and prints where the servers' CPU time went, with the kernel's share.
# It needs perf, and nothing else may run on SERVER_CPUS. STACKS_FILE, if set, receives each stack with its sample count.
set -euo pipefail

directory=$(mktemp -d)
trap 'rm -rf "$directory"' EXIT
server_cpus=${3:?usage: $0 BINARY CASE SERVER_CPUS [BENCH_FLAG...]}
(sleep 22 && perf record --quiet --cpu "$server_cpus" --event cpu-clock --freq 499 -g --output "$directory/samples" -- sleep 14) &
"$(dirname "$0")/run.sh" "$@" || true
wait
stacks_file=${STACKS_FILE:-$directory/stacks}
perf script --input "$directory/samples" --fields pid,ip,sym --no-inline 2>/dev/null | awk '
  BEGIN { RS = ""; FS = "\n" }
  $1 + 0 != 0 {
    stack = ""
    for (i = NF; i > 1; i--) { name = $i; sub(/^[ \t]*[0-9a-f]+ /, "", name); sub(/\[go.shape.*\]/, "", name); sub(/^.*\//, "", name); stack = stack ";" name }
    counts[stack]++
  }
  END { for (stack in counts) print counts[stack], stack }' >"$stacks_file"

# A sample counts for the first component that its stack contains.
awk '
  BEGIN {
    count = split("gc=gcBgMarkWorker|bgsweep|bgscavenge|gcAssistAlloc stack_growth=newstack " \
      "etcd=;(etcd|etcdserver|etcdserverpb|raft|rafthttp|mvcc|bbolt|backend|wal|v3|v3rpc|grpc|transport)[.] scheduler=runScheduler " \
      "control_streams=runSession|flushOutbox|Poller..Poll commits=runCommits playlists=servePlaylist|ReadBatch|ReadPlaylist|WaitForPlaylist " \
      "origin=;origin[.] inputs=serveInput results=serveResults|deliverResults ingest=;ingest[.] copies=;(replica|store)[.] " \
      "peer_calls=;(peer|routing)[.] health=;(health|membership)[.] http2=http2|endDelay http1=;http[.] runtime=runtime.(mcall|mstart|sysmon) other=.", entries, " ")
    for (i = 1; i <= count; i++) { split(entries[i], pair, "="); names[i] = pair[1]; patterns[i] = pair[2] }
  }
  {
    for (i = 1; i < count && $0 !~ patterns[i]; i++);
    total += $1; samples[i] += $1
    if (/do_syscall_64|asm_exc|asm_sysvec/) kernel[i] += $1
    leaf = $0; sub(/;(entry_SYSCALL|asm_).*/, "", leaf); sub(/.*;/, "", leaf); leaves[leaf] += $1
  }
  END {
    printf "%.2f cores; component %% (kernel %%):", total / 499 / 14
    for (i = 1; i <= count; i++) printf " %s %.1f (%.1f)", names[i], 100 * samples[i] / total, 100 * kernel[i] / total
    printf "\nfunctions %%:"
    for (rank = 0; rank < 20; rank++) {
      top = ""
      for (leaf in leaves) if (top == "" || leaves[leaf] > leaves[top]) top = leaf
      printf " %s %.1f", substr(top, 1, 40), 100 * leaves[top] / total
      delete leaves[top]
    }
    print ""
  }' "$stacks_file"
