"""Far more requests for one database than a node lets in at once. They come only in their own scenes."""

from asyncio import create_task, gather, sleep

from clients import HEAD, PATIENT_S, Request, append, plain

CROWDED = "crowded"
# Five nodes have a window of 409 each, and the owner a room of 64.
THROUGH_ONE_NODE = 500
THROUGH_ANY = 100
TRANSACTIONS = 6


class Crowds:
    def __init__(self, clients):
        self.clients, self.rng = clients, clients.rng("crowds")

    async def member(self, node, may_hang_up):
        """Sends once. Those that hang up do so while they wait, or just as their turn comes."""
        c, rng = self.clients, self.rng
        if rng.random() < 0.2:
            request = Request(c.begin(CROWDED, "crowd"), [HEAD])
        else:
            op = c.begin(CROWDED, "crowd", 1)
            request = Request(op, [append(op)], key=rng.choice([None, op["id"]]), commits=True)
        hangs_up = may_hang_up and rng.random() < 0.3
        await c.send(request, node, rng.uniform(0.1, 5) if hangs_up else PATIENT_S, route=True)

    async def crowd(self, door, some_hang_up):
        nodes = [door] * THROUGH_ONE_NODE + self.rng.choices(self.clients.fleet.nodes, k=THROUGH_ANY)
        await gather(*(self.member(node, some_hang_up) for node in nodes))

    async def hold_up_a_crowd(self, door):
        """Its later steps come through the same node as the crowd, which is waiting for it to end."""
        c = self.clients
        op = c.begin(CROWDED, "transaction", 2, holds_up_a_crowd=True)
        begin = Request(op, [plain("BEGIN IMMEDIATE"), HEAD], key=op["id"], close=False)
        _, baton = await c.insist(begin, self.rng, [PATIENT_S])
        crowd = create_task(self.crowd(door, some_hang_up=False))
        await sleep(1)
        for number, step in enumerate([append(op, 0), append(op, 1), plain("COMMIT")]):
            if baton:
                ends = number == 2
                request = Request(op, [step], key=f"{op['id']}-{number}", commits=ends, baton=baton, close=ends)
                _, baton = await c.send(request, door)
        await crowd

    async def through(self, fault, nodes):
        """The fault strikes the owner as the first of the crowd are being answered."""
        c = self.clients
        owner = await c.owner(CROWDED)
        door, other = [node for node in nodes if node is not owner][:2]
        await self.hold_up_a_crowd(door)
        crowd = create_task(self.crowd(door, some_hang_up=True))
        for _ in range(TRANSACTIONS):
            c.start(c.transaction(CROWDED, self.rng))
        await sleep(self.rng.uniform(0.1, 0.5))
        await gather(fault(owner or other), self.crowd(door, some_hang_up=True), crowd)

    async def a_crowd_whose_owner_is_killed(self, faults, *nodes):
        await self.through(lambda owner: faults.kill(owner, 1, wipe=True), nodes)

    async def a_crowd_whose_owner_freezes(self, faults, *nodes):
        await self.through(lambda owner: faults.freeze(owner, 5), nodes)

    async def create(self):
        await self.clients.create(CROWDED)

    def start_load(self):
        self.clients.start(self.clients.probe(self.clients.rng(CROWDED, "probe"), CROWDED))

    async def read_back(self):
        await self.clients.read_back(CROWDED)
