# A healthy server becomes slow when most of its neighbors are down

**Found by** a test of the dashboard, by a model.

**How it showed.** Of seven servers, two were stopped and later a third crashed. The server between them failed `/readyz` and had no shards until they returned.
With two of five stopped, a slow third kept its work.

**Cause.** A stopped server stays registered, and the link to it counted as a bad link of each neighbor.

**Fix.** Only links to live servers count for the majority. The ring reaches the second live server on each side, so a slow server always has enough accusers.
The servers in between are still probed, because an accusation tells a silent one that it has lost its work.

**Cost.** Four servers probe each server of a row of stopped ones, until `sparecast server remove`.

**Tests.** `TestServerOutlivesMostOfItsNeighbors` and `TestSlowServerIsDetectedBesideStoppedOnes`.
