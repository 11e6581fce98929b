# Archived media had no checksum

**Symptom.** A damaged object in the bucket was served, clipped and exported as it was.

**Fix.** Each file starts with its size and a checksum per 128 KiB, which also covers its key. No byte leaves a server before its block is verified.
A wrong size or first block gives 404, and a later one ends the response early. A clip gets a marked gap. The header consists of MPEG-TS null packets, so a segment copied from the bucket still plays; an MP4 file must be exported.

**Tests.** `TestCorruptSegmentIsNeitherServedNorClippedNorExported`, `TestVerifiedFileReturnsNoCorruptByte`.
