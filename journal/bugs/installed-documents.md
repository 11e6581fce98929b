# The installed documents had dead links and a false bound

- **Found by** an independent test of the operator's tools, by a model.
- **Links.** `make install` and the packages omitted the commented defaults, which are the reference for every key, and the journal, which describes the known issues. Both are installed now, for 1.6 MB. Of 42 dead links, eight to source code remain, none of them in `docs/`.
- **Bound.** The defaults called a rendition's size and frame rate upper bounds, but a width of 161 gives 162. Sides are rounded to even numbers, and `Ladder.fit` has tolerances of 2% and 10%. The comment now says so. The code stays, since servers of different releases must compute the same outputs.
- **Test.** `make test-install` requires the target of every relative link in `docs/`.
