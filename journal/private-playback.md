# Private playback

**Problem.** Anyone could watch anything. A check at the origin is not enough: most viewers never reach it, and they must still share one cached copy.

## The invariant

An origin serves a signed channel only under a URL whose path has a valid token. A cache that is keyed by the path therefore cannot leak, whatever it ignores: the nginx file of 0.3.1
ignores `Cache-Control` for playlists, and passes `TestWarmCacheServesOnlyValidTokens`. Responses under a token are also `private`, so no copy outlasts its token.
A query parameter or a cookie would have neither property, and relative URIs drop a query.

The lookup of the channel and of the key are at most 2 s stale or answer 503, as for a ban. The check is repeated after a blocking reload's wait.
An object's key contains its channel's ID, so a public channel's path reaches no other's segment.

## Keys

| Option | Why not |
| --- | --- |
| HS256 with stored secrets | Backups hold no secrets. |
| HS256 with secrets derived from the cluster secret | A restore into a new cluster silently breaks the site's tokens. |
| **ES256; the store has the public key, and a generated private key is derived from the cluster secret** | Chosen. A restored key still verifies. A new cluster generates another for its own tokens. |

A signature takes 101 µs, several times a playlist's cost. A direct-mapped cache of 65,536 verified tokens makes a repeated one 0.5 µs (`BenchmarkVerify`). The key and the expiry are checked each time.

`sub` is the name, because a restore gives channels new IDs. Accepting either would let a user name a channel after another's ID. The cluster's own tokens add `channel_id`.
A backup lists each signed channel's IDs, and the restored channel still accepts the last eight. Otherwise a restore would lock out every viewer with a token, and every site that stores the ID.
They are no secret. Binding tokens to the stream key instead would end them at its rotation, and keeping the ID would reuse segments' URIs.

## The edge

| Option | Why not |
| --- | --- |
| `secure_link` or njs | The first is no JWT, and the second is not in stock nginx. |
| The check returns a credential for the whole channel | Through an ordinary CDN, a viewer could fetch it and outlast the token. |
| `auth_request` refuses | It knows only 401 and 403, so a ban's 410 and the JSON errors are lost. A failed check would stop all viewers. |
| **The check names a cache scope, and refuses nothing** | Chosen. A request without a scope gets a key of its own, and the origin answers it. |

The scope is a hash of the channel's ID, of whether the token is valid, and of the revisions below which objects are refused:
[a ban's end](bugs/edge-serves-banned-media-after-the-lift.md) and [a signed period's](signed-media.md). The check of a path under `r~ID/` [covers that item](bugs/edge-serves-deleted-clip.md).
A miss is fetched with one viewer's token, which may just have expired or been revoked, so that 403 is not stored.
A valid token is remembered for [2 to 3 s](bugs/edge-applies-ban-late.md), or until its expiry. Each viewer thus costs the origins about one empty response in 4 s.

Requests without a token are checked too, once a second per channel. Otherwise a channel that becomes signed would keep its cached segments public for 5 minutes, and parts have guessable names.
Their playlists expire as soon, and skip the check. If no origin answers the check, [the edge answers 503](bugs/edge-serves-unchecked-segments.md).

CPU time of one nginx worker per cache hit, with `wrk` over loopback, in three alternating runs on a shared machine:

| µs | Previous file, public | Public | Signed |
| --- | --- | --- | --- |
| Playlist | 24, 27, 23 | 22, 24, 25 | 38, 47, 50 |
| Segment of about 200 KB | 120, 108, 104 | 119, 132, 126 | 132, 139, 163 |

So a public segment costs about 15 µs more, and at most once a second one request per channel waits for a round trip to an origin. That is the price of the bound after a change of policy or a ban.

## Limits that no change here can remove

| Limit | Why |
| --- | --- |
| A site's token without `channel_id` admits to a later channel of that name. | Its bytes are the same as those of a token for the later channel, so an origin can only refuse both. Only an `iat` before the predecessor's deletion tells them apart, and is refused if the name was reused within a day (`TestTokenFromBeforeADeletionAdmitsToNoLaterChannel`). The cluster's own tokens have the claim, as does the manual's sample. |
| nginx's critical errors quote the request, with its token. | nginx appends the request line to every message about a request, and no directive changes it. nginx 1.22 refuses `error_log` inside `if` and with `if=`, so requests with a token cannot have another log. Discarding that log would hide a full cache disk. |
| Another CDN keeps public segments for 5 minutes after a ban. | It asks no origin for a hit. With a `max-age` of 5 s, each cache would ask again for a segment about four times while it is listed, and for a recording's at nearly every view. The playlists answer 410, so only those who have a segment's URL still get it. The manual names the purge. |
| A recovery from one member's disk can lose recent bans. | The commit exists on no remaining disk. That recovery needs `accept_data_loss`. |

`TestEdgeLogsNoTokenAtACacheError` and `TestSharedCacheRevalidatesASegmentWithin5Seconds` show the second and third, and are expected to fail.
