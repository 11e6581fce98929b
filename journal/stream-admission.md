# Admission of streams

A stream starts only where its load fits, and takes room from what is shed before it.
