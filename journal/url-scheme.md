# One URL scheme for broadcasts, tokens, holders and parts

**Problem.** A playlist with `EXT-X-ENDLIST` cannot grow, so the next broadcast replaced it under the same URL, and
[viewers missed its last entry](bugs/new-broadcast-removes-ended-window.md). Private playback, routing by holder and
low-latency parts will each want something in the URL too. URLs are cached and embedded, so they should change once.

**Scheme.** The first three rows, [parts](parts.md) and [tokens](private-playback.md) are built.

| Path under `/hls/CHANNEL/` | For |
| --- | --- |
| `master.m3u8` | The viewers' entry |
| `RENDITION/[bN-]VIEW.m3u8` | A media playlist of window N, or of the newest |
| `segments/[idr.]OBJECT[~OBJECT...].ts` | A stored segment, with its preroll and [a generated IDR picture](fallback-idr.md) |
| `t~TOKEN/` before any path | A playback token. Every URI in a playlist is relative and climbs at most one level, so it inherits the token. An edge removes the element for its cache key. No rendition's name has a tilde. |
| `segments/hA-B.OBJECT.ts` | Not needed: an edge [routes by the token's first characters](edge-timeouts.md). |
| `RENDITION/bN-SEQUENCE.PART.ts` | A part, named before its bytes exist, as a preload hint needs. N makes it unique for all time. |
| `r~ID/` before any path | A [recording or clip](recording.md) |

**Where the broadcast goes.**

| Option | Verdict |
| --- | --- |
| `b~N/720p60/filled.m3u8` | My first choice. Tools take a variant's name from the URI's first element: two of the existing reproductions and the load tool do. Segments would get a second URL or `../../`. |
| `720p60/N/filled.m3u8` | Another depth than the old URL, so each playlist is rendered and cached twice on the owner. |
| `720p60/filled.m3u8?broadcast=N` | The shipped nginx file and many CDNs drop the query, which would silently serve the wrong broadcast. |
| `720p60/bN-filled.m3u8` | Chosen: the same text, route, depth and edge rules as the old URL. |

**What N is.** The publisher's name for a broadcast is the user's text and changes at each reconnect, while the playlists go on.
The first sequence number restarts when a channel is created again. N is therefore the revision of the window's first object,
raised above its predecessor if needed, and stored in `KindOpenWindow`. A window that was opened before format version 4 has none, and keeps the old URLs.

**Cost.** An ended window stays in its channel's snapshot and holds the floor for 15 s, as it did without a successor.
A window needs 3.7 s to reach its end tag, so a channel has at most about five.
