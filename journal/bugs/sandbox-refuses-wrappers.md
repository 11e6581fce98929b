# The sandbox refused ordinary wrappers, and skipped a path silently

- **Showed:** a wrapper with `ionice` or `setsid` failed. So did root's FFmpeg in another user's private directory, with advice that could not help. `--ffmpeg-allow-write` ignored a file that did not exist yet. Never released.
- **Cause:** the filter lacked those calls, the sandbox drops root's capabilities, and a Landlock rule needs an existing file.
- **Fix:** both calls are allowed for the process itself. The advice names root's privileges and `--ffmpeg-sandbox off`. A missing writable path is an error at the start.
- **Test:** `TestWrapperMayChangeItsOwnSessionAndIOPriority`, `TestWorkerRefusesATokenFileThatFFmpegCouldRead`.
