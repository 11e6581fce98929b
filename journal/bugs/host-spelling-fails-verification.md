# A capital letter in a host made certificates invalid

- **Showed:** after `init --extra-host Live.Example.test`, FFmpeg with GnuTLS refused every server, also by address. A trailing dot and `*.internal` gave invalid certificates too. Never released.
- **Cause:** the authority's name constraints had a normalized name, but the server's certificate had it as typed. The exclusion of a top-level domain's subdomains also hit its wildcard.
- **Fix:** one `normalizeName` for both. A name lifts the exclusion that covers it. `init` refuses an empty label.
- **Test:** `TestEverySpellingOfAHostSatisfiesTheConstraints`.
