# Signed media in a public channel

**Problem.** The policy existed only on the channel, so [making it public published everything](bugs/public-policy-opens-members-media.md) that it had saved for members.

## Decision

The registry records the ranges of revisions in which a channel was signed, and every reader compares them. Nothing is rewritten at a change.

| Option | Why not |
| --- | --- |
| A flag on each item, set at the change | It is a mark that a poll applies later, and a crash between the two leaks. Items of 0.4.0 have none. |
| One revision, below which everything is signed | One signed hour would close years of public recordings. |
| Withdraw the live window, as after a ban | Members' players would stop. |
| Answer "offline" without a token until the window has slid | The change would take 24 to 36 s, and for ever while the publisher is silent. |
| **Periods under a key of their own** | Chosen. Servers of 0.4.0 leave that key alone. Beyond 256 periods the oldest two merge, which only closes more. |

**Live objects** need a token below the last period's end. A rendition is written up to a deadline after its source, so it now takes its source's revision; it expired with that source anyway.
Playlists stay the same for all viewers, and list the signed segments, which answer 403. A player that starts three segments from the end thus starts up to 12 s after the change.
The same holds for a public broadcast that continues the playlists of a signed one, at a reconnect or in `RENDITION/filled.m3u8`.

**Items** need a token if their range overlaps a period. It starts at the revision of the first source or its preroll, or at the window's ID for an item of format 4, and ends at the last write of the item's key. Both bounds err toward signed.
The first source with a public preroll starts a new recording, so the public part can be rewound and clipped. Below format 5 the whole broadcast's recording stays signed.

**Data of 0.4.0.** A channel that is signed at the upgrade has a period from revision 0. A public one has none, so nothing that played stops.

**Backups** state the result for each item, since revisions differ in another cluster. All items of a channel that the backup has as signed get the flag, which covers backups of 0.4.0.

`open_saved_media` does what the change of policy did in 0.4.0.
