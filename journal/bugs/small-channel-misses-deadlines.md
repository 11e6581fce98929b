# One small channel missed deadlines beside idle workers

- **Found by** the player tests, and then traced with modelled encoders, by a model.
- **Symptom.** With one 216p channel and five workers, up to 33% of the jobs were late for minutes.
- **Cause.** The start of a slice was priced like that of 1080p, which is as much as this source's whole ladder, so slow jobs were not divided. One channel gives too few samples to correct that.
- **Fix.** The price follows the picture size.
- **Cost.** None for 1080p, whose price is the same.
- **Test.** `TestOneChannelSufficesToLearnUnexpectedCosts`.
