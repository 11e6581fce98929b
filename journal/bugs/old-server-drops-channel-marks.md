# A write through a server of 0.3.1 dropped a channel's marks

- **Showed:** by reading. During an upgrade, an old server's update of viewers could make the segments of a lifted ban public again, and let a late deletion remove a recreated channel. Never released.
- **Cause:** both marks were fields of the channel's record, and 0.3.1 drops fields that it does not know.
- **Fix:** they have their own key, written in the same commit and tied to the channel's ID. A lift or recreation that an old server itself performs still sets none, as in 0.3.1.
- **Test:** `TestMarksOutlastAWriteOfRelease03`.
