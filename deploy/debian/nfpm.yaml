# 'make dist' sets the variables, and fills dist/root with 'make install'.
name: sparecast
arch: ${GOARCH}
version: ${VERSION}
version_schema: none
section: video
priority: optional
maintainer: The Sparecast authors <maintainers@sparecast.example>
license: MIT
description: |-
  live transcoding to HLS on preemptible workers
  Turns live RTMP, SRT and HTTP sources into HLS renditions on borrowed cores,
  and sheds renditions in a planned order when workers run short. This package
  holds the server, the worker and the operator commands.
depends: [systemd | systemd-standalone-sysusers | systemd-sysusers]
recommends: [sparecast-encoder, ffmpeg, ca-certificates]
contents:
  - {src: dist/root/usr, dst: /usr, type: tree}
  - {dst: /etc/sparecast, type: dir}
  - {dst: /etc/sparecast-worker, type: dir}
scripts:
  postinstall: deploy/debian/postinst
  preremove: deploy/debian/prerm
  postremove: deploy/debian/postrm
