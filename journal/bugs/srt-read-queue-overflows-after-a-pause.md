# A pause of the server loses acknowledged SRT packets

**Found by** CI: `TestStreamsWithoutFurtherIDRFramesGetAllRenditions/slow_intra_refresh` decoded other pictures than it had sent.

**How it showed.** Only with SRT, and only when the process stalled: in 10 of 19 runs with random `SIGSTOP`s of up to 2 s, and in none of 64 without.

**Cause.** Every 10 ms, gosrt moves the packets whose latency has passed to a read queue of 1,024, and discards those that do not fit. After a pause, all that
became due meanwhile move at once. The test sends 1,024 packets in about 0.2 s. A live stream loses frames in a pause of 1 s above 11 Mbit/s, and at lower bitrates with a longer latency and pause.

**Fix.** The queue gets the capacity of the receive buffer, so one tick cannot overflow it. gosrt has no option for that, so the field is replaced through reflection.

**Cost.** Up to 400 KB for each connection.

**Test.** `TestPacketsThatAreDueTogetherAreAllRead` failed 10 of 10 runs before.
