# Settings that belong to the fleet

**The problem.** One node's flags could [destroy the fleet's history](bugs/shortest_retention_wins.md) or [open it to anyone](bugs/one_keyless_node_opens_the_fleet.md).
And the secret also seeded quarantine and named backups, so it could not be replaced or differ in a backup without harm. The options below were weighed, and only the chosen ones built.

## Where

| option | |
|---|---|
| In `fleet` | It takes a new format, so a fleet would be unprotected until `roost upgrade`, with no way back afterwards |
| In `policy` | A node of an earlier build rewrites that object, and would drop the new fields |
| **A new object, with its own version** | Earlier builds never touch it. It costs each node one read every 5 s |

## Who may change them

| option | |
|---|---|
| The first node decides, and any other flag is refused | The node with the wrong flags may be the first, in a new fleet or in an upgrade. It would then keep all the right ones out |
| A laxer node joins, and obeys the fleet | An operator who shortens `--retain` to be rid of data would believe it gone |
| **Flags only tighten, and a command loosens** | The result does not depend on the order of starts, and lengthening `--retain` by a restart still works |

The price is that one flag which is too strict binds the whole fleet, and keeps laxer nodes from restarting, until the command is run. That is loud and can be undone; the other mistake was neither.

A first design let a node with no `--retain` adopt whatever was stored. Then one early node with `--retain 0` would have set the retention of a fleet that relied on the default. So no flag means 24 hours until a command has chosen.

A timeline assumed that all of its unsaved commits were kept for history, or none. A retention that changes while it is open broke that, which the first test of the command showed. It now counts those that were not kept, and its history begins again after the next checkpoint.

## Upgrades

Earlier builds tell nobody their flags. While one is in the fleet, upgraded nodes expire nothing, and treat a retention of zero as five minutes, so that they clear nothing.
Nothing in the bucket says whether an earlier fleet had keys. Refusing every keyless first node would have broken the upgrade of each keyless fleet, so such a node serves until one with keys starts, or an earlier one forwards it a request with a token.
In case the fleet was stopped for its upgrade, the first node also expires nothing for 15 minutes.
