# The first tokens of an empty cluster

## Problem

A cluster that had lost all disks [accepted a revoked token](bugs/empty-cluster-accepts-revoked-token.md) from its servers' files. It has the files and disks of a new cluster, so some state outside both must differ.

| Option | Why not |
| --- | --- |
| Only the operator's first command seeds | Configurations without an operator's directory, and scripts that begin with an HTTP request, would stop working. |
| The files seed only for a day after `init` | A guess from timing |
| A file seeds only once | Emptying a test cluster's disks would lock out a token that is still valid. |
| Servers record revocations beside their token files | Alone, it fails where secrets are read-only, as under the systemd unit. |
| **The last, and the first command where a server cannot record** | Chosen |

## Decision

A server keeps `revoked-tokens.json` beside its token files, and tests at its start that it can write there. If it cannot, it marks its unknown tokens in an empty cluster as possibly stale, so that a later restart does not add them either.
A command that finds no valid admin token sends those of its own directory, signed with the cluster secret, whose holder can already act as a server.
`token revoke` writes the file in that directory, and beside each server's copy of the token, from which replacement machines are set up.

Revocations from any file go into the store by token ID, so they [apply to a later restore](bugs/restore-revives-revoked-token.md) through any server. Patching the backup in the command would miss a token that only a server's file holds.
Servers' files never get a rotated token, so a store that they have seeded accepts the operator's seed once more. Accepting it always would let an old copy of the directory add a revoked token at any later time.

## What no rule can decide

A writable directory that comes from a copy older than the revocation has the bytes of a new installation. Its token works until a server that knows the revocation starts, or until the operator's first command.
