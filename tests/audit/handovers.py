"""Faults about as long as a seal, with reads through the old owner racing writes through its heir."""

from asyncio import create_task, gather, sleep

from clients import QUIET

WATCHED = 2
READ_EVERY_S = 0.02
WRITE_EVERY_S = 0.1


class Handovers:
    def __init__(self, clients):
        self.clients, self.rng = clients, clients.rng("handovers")

    async def race(self, node, fault):
        """Writes begin with the fault, so that no commit of the old owner's holds a stale read at the gate."""
        c = self.clients
        owners = await gather(*map(c.owner, QUIET))
        watched = [db for db, owner in zip(QUIET, owners) if owner is node][:WATCHED]
        others = [other for other in c.fleet.nodes if other is not node]
        struck = create_task(fault)

        async def repeat(every_s, request):
            while not struck.done():
                for db in watched:
                    c.start(request(db))
                await sleep(every_s)

        read = lambda db: c.read(db, self.rng, node, timeout=8)
        write = lambda db: c.send(c.append_one(db, "race", False), self.rng.choice(others))
        await gather(struck, repeat(READ_EVERY_S, read), repeat(WRITE_EVERY_S, write))

    async def a_node_seems_dead_while_it_still_trusts_its_proof(self, faults, a, *_):
        """Peers that find its port closed seal it at once, so only their wait keeps its reads from being stale."""
        seconds = faults.rng.uniform(2, 3)
        await self.race(a, gather_all(faults.cut_bucket(a, seconds), faults.refuse_peers(a, seconds)))

    async def a_node_seems_dead_and_is_frozen_for_as_long_as_its_proof_lasts(self, faults, a, *_):
        frozen_s = faults.rng.uniform(0.7, 2)
        cuts = faults.cut_bucket(a, frozen_s + 1), faults.refuse_peers(a, frozen_s + 1)
        await self.race(a, gather_all(*cuts, faults.freeze(a, frozen_s)))

    async def freezes_that_end_as_the_seal_does(self, faults, *nodes):
        for node, least_s in zip(nodes, (2, 2.6, 3.2)):
            await self.race(node, faults.freeze(node, faults.rng.uniform(least_s, least_s + 0.6)))


async def gather_all(*faults):
    """Unlike `gather`, it begins none until it is run."""
    await gather(*faults)
