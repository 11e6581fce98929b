# A fallback with a generated IDR picture and no preroll got no response

**Symptom.** The first test of a part with a preroll panicked in `transferSet.countReader`. So did `segments/idr.OBJECT.ts`, which a playlist lists when the first segment of a window starts at a recovery point and stands in for a rendition. The server closed that connection.

**Cause.** The set of joined responses has no map of readers. It took a response with one object for a stored one, and counted its readers.

**Fix.** Only a set with that map shares an object between responses.

**Test.** The `idr.` row of `TestResponses` in `internal/delivery/origin`.
