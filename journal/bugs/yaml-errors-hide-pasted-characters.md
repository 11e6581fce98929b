# YAML errors hid a pasted character

- **Showed:** a Markdown fence, a tab or a no-break space gave "found character that cannot start any token" or a wrong line. 67 variants of the configuration, client and secret files showed no silent misread.
- **Cause:** the parser does not name the character.
- **Fix:** `strictyaml.Decode` adds the character and its line to an error.
- **Test:** `TestErrorNamesAPastedCharacter`.
