# Cutting streams into interchangeable segments

**Problem.** The target duration must never change, yet encoders send GOPs of 10 s, timestamps that
jump and audio that is interleaved late. A gap entry also makes a player switch between the source
and a rendition at any boundary.

No option below was chosen for speed. Each was judged by `TestInputsThroughEveryProtocol` (28 inputs
made by FFmpeg, through four protocols) and the segmenter's random and fuzz tests.

- **Long GOPs are cut inside the GOP**, at the frame nearest to 4 s before which decode and
  presentation order agree. Refusing them would refuse the defaults of x264 and OBS. The price is
  preroll, which the 15 s limit bounds. Equal parts (3 × 3.33 s for a 10 s GOP, not 4 + 4 + 2) would
  need a prediction of the next keyframe; not built.
- **Output timestamps are one continuous line.** A jump becomes a flag. The consequence is that a
  numbered segment can't show the jump, so the route got `discontinuity=true`.
- **Audio is assigned by PTS, not by arrival**, and a finished segment waits up to 1 s of video time
  for it. Otherwise the same input gives different segments over RTMP and MPEG-TS.
- **A gap of 1 to 4 s is a jump only if the audio has it too.** With continuous audio it is dropped frames.
- **With B-frames, a jump in the encoder's input reaches the PTS two frames before the DTS.** Looking
  at the DTS alone would put the new keyframe into the old timeline and then drop its whole GOP.
- **Continuity counters.** Packets without payload don't advance the counter, so padding spreads the
  last bytes of a PES packet over more packets. Padding PAT and PMT to 16 packets would cost 5.6 KB,
  5% of a 160p30 segment, so their counter is the segment's index instead. `Mux` takes any counter
  range, which lets a rendition match a foreign source segment too.

What failed:

- The frame rate of a 3-frame RTMP segment came out as 29.97 instead of 30, because of millisecond
  timestamps. A segment under 2 s now keeps the previous or declared rate unless it differs by 10%.
- An encoder restart overlaps an audio frame or two, which raised a lasting warning. The warning now
  needs more than 5 dropped frames in a segment.
- gosrt discards the packets that it holds for the latency when the peer shuts down. The first remedy,
  a sleep of the latency plus 250 ms before the close, lost 1.2 s of video in one test on an
  overloaded machine. It now waits until the reader has taken every received packet.

A dead connection that times out after its publisher has reconnected to another server must not save
index 0, which would replace the new broadcast. So a tail is saved only if a segment was cut before.
