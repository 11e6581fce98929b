package segmenter

import "github.com/pocket-arena/sparecast/internal/protocols/mpegts"

// The timeline model
//
// Timestamps are authoritative. A frame's time on the timeline is its timestamp plus an offset, which is the same
// for both tracks. The order of arrival never moves a frame of a stream that keeps this contract:
//
//   - Both tracks are stamped from one clock that does not go backward.
//   - No frame arrives after a frame of the other track that is over maxTrackSkew later.
//
// A gap in one track is filled: the audio with silence, and the video by repeating its picture (still.go).
// A gap in both is a jump, which lowers the offset of both (jump.go), if it exceeds maxCommonGap, or maxFrameGap
// where the video is sparse or the audio is absent.
// Only a proven breach of the contract changes the offset of one track, which then resumes where it had stopped:
// a step backward, or a step that puts the tracks over maxTrackSkew apart.
//
// Frames are decided one by one, and a decision is final. A track is complete up to a time once it has a later frame,
// or has timed out (arrival.go); a segment is emitted when both are complete up to its end.

// Durations in ticks.
const (
	// maxTrackSkew is the default of FFmpeg's max_interleave_delta.
	maxTrackSkew = 10 * second
	// maxFrameGap is the longest step of the video that needs no repeated picture.
	maxFrameGap = 4 * second
	// maxCommonGap is the longest gap in both of two steady tracks that counts as lost frames.
	maxCommonGap = second
	// maxJitter is the largest timestamp error that needs no explanation.
	maxJitter = second / 10
	// minGapTicks is the shortest step that is no ordinary one.
	minGapTicks = mpegts.MinGapTicks
	// maxJumpSpread is how far apart on the timeline the tracks may step if both jump.
	maxJumpSpread = second
)

func getDistance(a, b int64) int64 { return max(a-b, b-a) }
