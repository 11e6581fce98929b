# Settings without a restart

**Problem.** A change of `retention` or of the webhook took a rolling restart, with a drain of each server. So did a renewed certificate.

| Option | Why not |
| --- | --- |
| The first start copies the file into the store, which then rules | A later edit of the file, as release 0.3.1 documents it, would be ignored silently. |
| A server writes its file's changes to the store | One server's edit would change all, and a stale file could undo the API. |
| **The store holds overrides, as one more layer above the file, variables and flags** | Chosen. It has the keys, the parser and the validation of `--set`, and `default` removes one. |

Components call a getter instead of holding a value. The getter compares two versions and returns a cached configuration, so there is no subscriber to forget, and a response to `PUT` follows the change on that server.
A server on which an override is invalid, such as a webhook without its secret, keeps its own value. The status already compares the values in effect, and names it.

- A longer `retention` restores nothing, so the deletion limit never falls. The revision clock keeps the file's length; the floors' checkpoints cover the rest, to 1/128 of the retention.
- Workers get the encoder's options when they join. Sessions with other options are closed, 1% at a time, and running jobs continue as after a failover.
- The default ladder stays in the file. [Named ladders](named-ladders.md) change through the API.

**Certificates.** A renewed one is used only if the authority in use accepts it for the server's peer address, since a wrong one would cut the server off at its next connection.
etcd reads its files at each handshake, from copies in memory, which `dup3` replaces. It reads the authority once, so `tls.ca` still needs a restart.

**`init`.** With the origin secret alone, a new cluster's watch page and `/metrics` would answer 403 until an edge exists, and the scripts of 0.3.1 would break.
So `init` also writes `allow_direct_playback`, which one command turns off. Since format 5 it [no longer opens `/metrics`](bugs/metrics-open-by-default.md).
