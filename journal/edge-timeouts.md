# How the edge finds a holder and avoids a paused origin

**Problem.** nginx has no health checks, and could not count timeouts as faults, because every blocking reload caused some. So each request found a paused origin by itself, [some three times](bugs/edge-paused-origin.md).
The short timeout that this needed [refused paced segments](bugs/nginx-paced-segment.md). And most segments came from a server that first had to fetch them.

## Timeouts

An origin now answers 425 when a playlist request has waited for its `Sparecast-Wait-Limit`, and nginx repeats it on the same connection pool. A timeout is then a fault, which all of nginx's processes share for 3 s.

| Rejected | Why, by nginx's documentation and source |
| --- | --- |
| 1xx responses, or a header sent byte by byte | nginx 1.22 does not skip the former, and does not restart its timer for the latter. |
| 403 or 404 with `proxy_next_upstream`, which count as no failure | Both have other meanings, and each repetition would close its connection. |
| Handling 503 like 425, so that it marks no origin | A refusing server would use up the ten repetitions that nginx allows. |

The cost: one 503 also moves an origin's playlist requests to the others for 3 s. While all origins are marked, the backup lines behave as the whole list did before, as they do for origins of 0.3.1.

A segment gets 1 s at its holder, 1 s at any origin, and then 5 s. A paused origin is marked by then, so only pacing reaches the last step. It costs a paced segment 2 s.

## Whole segments

| Option | Result |
| --- | --- |
| `auth_request` in the viewer's request, which fills the cache | Tried: an interrupted subrequest closes the viewer's connection. |
| **The same in the second server block** | That connection is nginx's own, and its error leads to another fetch. A miss takes one local request more; a hit none. |

The first viewer of a segment now waits for its transfer from the origin before its own begins.

## Routing by holder

[The URL scheme](url-scheme.md) had reserved `hA-B.` for this. But a token already starts with its first holder, so its first six characters are a constant of that server.
New URLs would have needed a flag per window, since a listed URI must not change at the upgrade, and would have broken tools that decode them. The second holder is not used; it would matter only while the first is down.
