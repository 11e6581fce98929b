# Nested AMF0 values take megabytes of stack before authentication

**Found by** an independent design review, by a model, from reading. It was not shown on a server.

**Cause.** The decoder recurses into each object and array, and a command of 64 KiB can nest 13,000 of them.

**Fix.** The decoder has no depth option. The number of bytes that equal a container's marker bounds the depth, so a message with more than 256 of them is not decoded. Real commands have a few.

**Test.** `TestDeeplyNestedValuesAreRefused`.
