# A failed etcd could keep its server from admitting members

**Found by** an independent review of the code, by a model. It was not seen in a real process.

**Symptom.** With one of etcd's locks held for good by a failed instance, the server's later instances admitted and demoted no member.

**Cause.** The mutex that serializes changes of the members outlived the instance, and its holder took etcd's locks outside the guard.

**Fix.** The mutex belongs to the instance, and is taken under the guard, like etcd's locks. It costs nothing.
The first version took it outside the guard; the test then failed once, because a request that reached the failed instance never returned.

**Test.** `TestAdmissionOutlivesALockThatAFailedInstanceHolds`.
