# 'make dist' sets the variables, and fills dist/root with 'make install-encoder'.
name: sparecast-encoder
arch: ${GOARCH}
version: ${VERSION}
version_schema: none
section: video
priority: optional
maintainer: The Sparecast authors <maintainers@sparecast.example>
license: GPL-2.0-or-later
description: |-
  resident video encoder for Sparecast workers
  Runs a worker's encodes on FFmpeg's libraries and x264, with less CPU time
  than the FFmpeg program.
depends: ["libc6 (>= ${LIBC_VERSION})", "${avcodec}", "${avfilter}", "${avutil}"]
contents:
  - {src: dist/root/usr, dst: /usr, type: tree}
