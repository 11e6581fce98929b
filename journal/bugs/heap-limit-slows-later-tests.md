# One test's heap limit slowed all later ones

- **Found by** the maintainers: `test/virtual` took 570 s instead of 190.
- **Cause.** A server set the Go runtime's memory limit, which belongs to the process and could only fall. After a test with `limits.memory` of 400 MiB, every virtual cluster collected garbage constantly.
- **Fix.** The limit is part of `server.Environment`, and virtual servers ignore it. Real servers are unchanged.
- **Test.** None, since only the time shows it: 255 s on 8 busy cores.
