# `git add` took the secrets of `init` and `dev`

- **Showed:** both write below the working directory by default, which is often a checkout. `git add -A` then staged `ca.key` and the tokens.
- **Cause:** nothing told Git to ignore the directory.
- **Fix:** a directory that either command creates gets a `.gitignore`. An existing one is the operator's, and stays unchanged.
- **Test:** `TestGitIgnoresOnlyANewDirectory`.
