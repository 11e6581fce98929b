# The cut line's key, and a saturated server

## The key

The line named a ladder index. With a ladder per channel, index 1 may be 360p30 on one channel and 1080p30 on another.

| Key | Decision |
| --- | --- |
| The pixel rate of each channel's output | Rejected by reasoning. The 720p60 output of a 10 fps screen has 9.2 Mpixel/s, and another channel's 480p30 has 12.3. One would be shed while the other is published, against promise 4. |
| The pixel rate that the ladder states, made strictly rising | **Chosen.** With one ladder it is today's order. |
| The measured work | Rejected: the order would change with the estimates. |

A report sums its work per pixel rate, over the union of its channels' ladders, so its size depends on the distinct rates and not on the ladders.
With one ladder those sums are in ladder order, which release 0.3.1 reads. Messages carry the index beside the rate (`controller/compatibility.go`).
Ladders per channel must wait for format 4, since an older server knows only the configured one.

**Room for effort.** A line is an action, a pixel rate and a rank, and `demandTable` walks a list of steps with a saving each. Economy settings already start with the least watched channel.
A slower preset was to be ([it got its own line](slow-effort.md)) one more action before `ActionNone`, with its own work per group, and before both classes. The zero line must keep meaning normal effort: it is what a server has before its first directive.

The cost model learns its costs [by picture size](named-ladders.md).

## A saturated server

After 2 s of slow writes a server refused every transfer above the lowest rendition, protected channels' too, but kept creating those jobs. The line followed after 2.5 s, and only for two servers. The status said "Workers cover 80% of the demand".

Promise 4 lets channels differ for 2 s, and one weak server must shed nothing elsewhere. So:

| Time from saturation | Response |
| --- | --- |
| At once | The server halves its own admitted work, and again every 0.5 s. It refuses running jobs, those of protected channels only once the line reaches them or after 8 s. |
| 1.5 s | Its own shedding ends. If its weight is lower than another server's, its shards are moving, and nothing else happens. Otherwise the controller's line follows. |
| Half of the servers | The line follows at once, starts are refused, and weights stay. |

- "Its demand has fallen" was the first test for moving shards. A moved channel counts until its next segment is due, so that shows too late.
- A server whose weight is lowered, but whose shards nobody takes, keeps refusing its higher renditions. They are missed, not shed.
- The limit rose over 8 + 24 s, beyond the 30 s in which the ladder should be back. It now takes 8 + 8 s the first time, and 8 + 16 s if saturation returns within a minute; with 20 s, one run in 21 was late.
  In one run in virtual time with 8 + 10 s, with links far below the need for 20 s, sources were on time 1 s after the end and the ladder was back after 18 s.

## The controller's traffic

Every server received a status with an element per server each second, and the controller built it for each request. Nothing read those elements. The status now has a constant size, and is built at most 16 times a second.
Reports and directives were already constant per server. This is by construction and a test of the size; it was not timed.
