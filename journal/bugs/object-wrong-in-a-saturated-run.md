# The checker reported `object_wrong` in a saturated run

- **Showed:** `uneven-pool.yaml` at full counts and seed 51, on c804d2e, shared its CPUs with another scenario. The run was invalid, and 12 of its 24,123 violations were `object_wrong`. Their evidence was not kept. Release 0.3.1 had none among 447.
- **Cause: unknown.** Three rules have that kind. One compares the content with its source. Two compare which attempt's bytes were listed with what the workers were answered, and one of those assumes that every attempt has reported, which a late load process can break.
- **Tried:** two saturated runs on 63d6c69 or a commit just after it, at scales 0.4 and 0.6. They had 13,687 and 83,592 violations, nearly all of lateness, and none of this kind. The second also had three `window_short`, which were not traced.
- **Open,** without a test. Repeat the first setup with `--history-dir`.
