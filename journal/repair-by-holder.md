# Repair asks only about the objects of the server that changed

**Problem.** After any restart, death or drain, every server asked about every copy that it had, twice: 18 million questions at the design target. While a repair failed, it asked about the whole remainder each second.

**Design.** A copy's entry on the disk names both holders. A change of view selects the copies whose pair is not two unchanged, eligible servers at the full level.
The selection reads the entries in memory; a second index would cost each write something to spare a rare scan. A server whose own state changes still surveys everything.

The entry is written before the outcome is known, so a hedge can make it wrong.

| Option | Verdict |
| --- | --- |
| The writer tells the holders whose entry is wrong, and they keep that in memory | Chosen. It costs nothing unless a write was hedged or refused. |
| Each holder confirms each copy a few seconds after its arrival | One survey per object at all times, instead of two per failure. |
| Only the writer remembers | Its crash hides the later loss of a holder. |
| Survey the last 12 s of all copies too | 15% of the old cost, whatever the cluster's size. |

A copy names the writer while that may still become a holder, so the writer's crash before its correction selects it. If the writer has no copy, and crashes within the correction's flight,
the loss of the other holder goes unnoticed until the object expires. That takes two failures, and loses nothing without a third. Before format version 4, writers send no corrections, and every survey is complete.

The backlog is a queue. A step takes 2,048 objects, and after mostly failures the next waits 1 s.

| Test, in virtual time | Before, by the code | Now |
| --- | --- | --- |
| One of 12 servers restarts: objects that the others ask about | 2 x all their copies | 2 x the restarted server's, an eleventh |
| 8,000 objects cannot be repaired: questions per second | 8,000 | 2,048 |
