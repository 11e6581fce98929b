# A flood is admitted for cores that the server does not get

**Found by** the load runs in [admission](../admission.md#the-flood-reproduced), and reproduced by a model.

**How it showed.** Three servers had one core each, shared with one busy loop. In `broadcast-flood.yaml --tls --scale 0.5 --payload-scale 0.01`, with the flood at 16 s of 56,
they admitted about 1,000 channels, lost their quorum and never recovered: 47,055 violations, and sources of up to 42 s.

**Cause.** Admission divided the process's CPU time by the nominal cores. A server that got half a core measured 50%, however long its backlog was.

**Fix.** The share that others take is measured: all busy time but the server's own and that of niced processes, so steal and interrupts count. What has stood for 12 s is deducted from the cores.
Two such runs then had no violation and no 160p30 gap, with about 310 channels and sources within 1.3 s.

A third of the cores always counts as available. A busy loop leaves no idle time, so without a floor an idle server would seem full.

**Not chosen.** The kernel's run-queue time: a server's short wake-ups each wait for a neighbor's time slice, so I expected it to be high at any load. It was not measured.

**Cost.** Beside one busy loop per core a server could get half, and admission assumes a third. Servers that share cores with each other or with a load tool admit less than before.

**Tests.** `TestFloodIsBoundedByTheCoresThatOthersLeave` and `TestForeignShareExcludesIdleAndLowPriorityTime`.
