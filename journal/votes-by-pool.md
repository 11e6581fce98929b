# Counting votes on pictures by pool

## Problem

A worker chooses its name, and votes counted by name. Forty names of one token beside ten honest workers would hold four in five places of every panel.

## Options

The first four were reasoned, not built.

| Identity | Why not |
| --- | --- |
| The connection's address | Behind a balancer, proxy or NAT all workers share one, and a cloud tenant has as many as it likes. |
| An identity that the server issues on joining | One token can join any number of times. |
| The token | A pool may have several during a rotation, and quarantine, capabilities and peers of 0.3.1 know only the pool. |
| The pool, always | A cluster with one pool would never remove a worker. |
| **The pool; names only within the suspect's own pool** | Chosen. A token's holder can already have any name of its pool quarantined, by sending invalid data under it. |

Counting alone is not enough: the names would still fill the panel, and then no check could convict. So pools take turns in a draw. A worker's first verifier comes from another pool than its last approver.
Because a draw ignores a pool's size, a worker gives at most one first verdict on other pools per 6 s, unless there is no other verifier.

## Results

In the policy's model, with 40 lying workers of one pool beside two honest pools of 5, all 40 and no other were removed in each of 20 seeds. With one pool, the counting is unchanged.

## Costs

- The only worker of a pool, beside one other pool, is removed only if it [admits the fault](bugs/only-worker-of-a-pool-stays.md). Otherwise that is one word against another, and the status says so.
- A hostile pool that is the only other one can keep a pool's checks disputed, and with that its new workers on trial.
- The first verifier comes from the suspect's server if that has any. Asking all servers for another pool would add calls to every check of a cluster with one pool.
