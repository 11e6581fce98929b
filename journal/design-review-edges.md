# Design review: commands, ingest, tools and tests

A model that wrote none of this code reviewed the packages at the edge of the system: `cmd`, `cli`, `config`, `admin`,
`registry`, `webhook`, `pki`, `localcluster`, `dashboard`, `watch`, `httpapi`, `channel`, `ingest`, `publisher`, `rtmp`, `srt`,
`mpegts`, `segmenter`, `encoder`, `bench`, `scenario`, `history`, `checker`, `report`, `benchmarks` and `test`.
It read their non-test Go code, the players' harness and most of `test/integration` and `test/faults`. Other tests were
only searched, and the dashboard's scripts were not read.

A search for repeated runs of lines gave 103 pairs in the whole repository; the first 60 were mostly import blocks and
declarations of the same shape. The copies below were written independently, differ in wording, and were found by reading.
`deadcode` found one function outside test packages that only tests call. It cannot see an option that nothing sets.

## Bugs

| Bug | Fix | Test |
| --- | --- | --- |
| The admin client followed redirects. After a 301, Go repeats a DELETE as GET, so `channel delete` took the GET's 200 for success and deleted nothing. | The admin client and the publisher follow none; the admin client's error names the target. | `TestRedirectIsNotTakenForSuccess`, which failed before the fix |
| The watch page took its script's type from the host's MIME table, and sent `nosniff`. The dashboard had its own table for that reason. | Both use `httpapi.Assets`. | `TestScriptTypeIgnoresTheHostsMIMETable` |
| `sim --scale 0` ran at scale 1, and a mistyped report path failed only after the run. `bench` refused both. | They share their flags. | `TestSimWritesReportsAndRefusesBadFlags` |
| The test that a seed changes a plan compared only viewers, and failed for scenarios whose viewers have no random property. | It compares channels and workers for every scenario, and viewers where they are random. | |

## Logic that was written more than once

| Logic | Copies | Now |
| --- | --- | --- |
| A sleep that a context ends | 8 | `monotonic.Sleep` |
| Validation of server URLs | 3 | `httpapi.ValidateServers` |
| Decoding of an error response | 2 | `httpapi.ReadError` |
| YAML without unknown keys or a second document | 2 | `strictyaml.Decode` |
| A server's port layout | 3 | `config.PortRange` |
| A secret from a file or a variable | 2 | `cli.readCredential` |
| Rotation of a publisher's server list | 2 | `publisher.Options.FirstServerIndex` |
| Playable H.264 profiles | 2 | `mpegts.HasPlayableProfile` |
| Decoding of encoder settings | 2 | `encoder.Settings.DecodeOptions` |
| `TestMain` that provides the binary | 5 | two functions in `testenv` |

## Structure

- `cli` held the whole of `init` and `dev`. They are now `provision` and `demo`.
- The checker could join workers' events with the entries of other parts. The load tool sends each event to the part that has
  its channel instead, so that code never ran outside its own test. It is gone, and no rule or limit changed.
- Also gone: the checker's two allowance options and the publisher's progress timeout (now constants), an interface with one
  implementation in `broadcaster`, and `config`'s second names for the encoder kinds.
- RTMP and SRT have their own files in `ingest`, as do CPU affinity in `localcluster` and metric scraping in `bench`.
- `depguard` did not keep adapters from importing roles or `config`, or state machines from importing adapters, and nothing
  refused `time.Now` in a state machine. The code obeyed all three. The rules now exist; temporary files that imported a role,
  `config` and `monotonic`, and that called `time.Now` and `rand.IntN`, were each reported.

## Left alone

| Finding | Reason |
| --- | --- |
| `checker`, `bench/audience` and `test/audit` each parse playlists, and the audit has its own client and `waitUntil`. | They must not share a mistake with what they check. The audit's polling rate is also part of its load on rate limits. |
| Fault tests sleep. | The sleep is the duration of the fault. Sleeps in `registry` and `dashboard` tests advance `synctest`'s clock. |
| The admin client and the publisher each try other servers. | One tries them in turn, and the other hedges a stalled upload. |
| The publisher decodes its own responses. | It needs `sequence` and `expected_index` too. |
| `localcluster` and `bench/link` each delay bytes. | One is a proxy between servers whose conditions change; the other is a client's own socket, with a rate. |
| `config` and `scenario` each have a small validator. | They differ in prefix and wording, and a shared one would be no shorter. |
| Only tests call `history.Replay` or set `PlaylistResponse.IsCached`. | The first is the reader of what `--history-dir` writes; `bench replay` was added for it later. The second is a field of that format. |
| Only tests set `ingest.Options.MaxBitrate` and `IdleTimeout`. | They need small limits. |
| The admin client repeats `POST /v1/tokens` after a lost response, which can leave a token whose secret nobody has. | It grants nothing, and `token list` shows it. |
| `push` notices a signal only between reads, so with a stalled standard input it needs a second one. | In a pipeline the terminal's signal also ends the writer. |
