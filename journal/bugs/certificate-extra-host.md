# Renewed and added certificates lacked the extra hosts

**Found by** an independent test of the operator's tools, run by a model.

**Symptom.** After the documented renewal, or `init --add`, a server's certificate was not valid for the load balancer's name.

**Cause.** Nothing recorded `--extra-host`, or `--data-dir`, of the first `init`.

**Fix.** `init` writes both to `init.yaml`, and `init --add` applies them. They are not in `template.yaml`, because that is a server configuration, and
older servers refuse unknown keys. A directory of 0.3.0 has no such file, so there they are read from the other servers' certificates and configurations.

**Cost.** If a directory of 0.3.0 holds no server any more, the names are lost, and `init --add` says so.

**Test.** `TestAddedServerInheritsTheFlagsOfTheFirstInit`.
