# `dev` had no renditions without Landlock

- **Found by** a model that followed the README, with a seccomp filter in place of a kernel without Landlock.
- **Symptom.** The workers of `dev --encoder ffmpeg` exited, and the source played alone. Their logs named `--ffmpeg-sandbox best-effort`, which `dev` did not have.
- **Fix.** `dev` has that flag, passes it to its workers, and without it refuses such a kernel at once.
- **Test.** `TestDevRefusesAnUnknownSandboxMode` covers the flag. The refusal and the renditions with `best-effort` were checked once under that filter.
