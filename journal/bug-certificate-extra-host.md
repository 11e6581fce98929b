# Renewed and added certificates lacked the extra hosts

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After the documented renewal, or `init --add`, a server's certificate was not valid for the load balancer's name.

**Cause.** Nothing recorded `--extra-host`, or `--data-dir`, of the first `init`.

**Fix.** `init` writes both to `init.yaml`, and `init --add` applies them. They are not in `template.yaml`, because that is a server configuration, and
older servers refuse unknown keys. Reading the names from another server's certificate fails when the directories have been moved away.

**Cost.** A directory written by 0.3.0 has no such file. `init --add` warns until the operator creates it.

**Test.** `TestAddedServerInheritsTheFlagsOfTheFirstInit`.
