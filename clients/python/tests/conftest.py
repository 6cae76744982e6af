import contextlib
import uuid
from collections.abc import AsyncIterator, Iterator
from typing import Any

import pytest
from proxy import Proxy, proxy_to

import roost
from roost._leases import Keeper, Lease
from roost.testing import LocalFleet, local_fleet


@pytest.fixture(scope="session")
def fleet() -> Iterator[LocalFleet]:
    with local_fleet() as fleet:
        yield fleet


@pytest.fixture
def own_fleet() -> Iterator[LocalFleet]:
    """For a test that harms nodes."""
    with local_fleet() as fleet:
        yield fleet


@pytest.fixture
def name() -> str:
    return uuid.uuid4().hex


@pytest.fixture
def client(fleet: LocalFleet) -> Iterator[roost.Client]:
    with roost.Client(fleet.urls) as client:
        yield client


@pytest.fixture
async def async_client(fleet: LocalFleet) -> AsyncIterator[roost.AsyncClient]:
    async with roost.AsyncClient(fleet.urls) as client:
        yield client


@pytest.fixture
def db(client: roost.Client, name: str) -> roost.Database:
    database = client.database(name)
    database.execute("CREATE TABLE t (n UNIQUE)")
    return database


@pytest.fixture
def proxy(fleet: LocalFleet) -> Iterator[Proxy]:
    with proxy_to(fleet.urls[0]) as proxy:
        yield proxy


@pytest.fixture
def proxied(proxy: Proxy) -> Iterator[roost.Client]:
    with roost.Client(proxy.url) as client:
        yield client


@pytest.fixture
def long_linger(monkeypatch: pytest.MonkeyPatch) -> None:
    """A commit is sent only when its graph waits for it, however slow the machine is."""
    monkeypatch.setattr("roost.langgraph._outbox.LINGER_S", 60)


@pytest.fixture
def lapsing_leases(monkeypatch: pytest.MonkeyPatch) -> None:
    """A run's lease ends whenever another wants it, as if its worker had been paused that long."""
    held, keep, bearer = dict[str, Lease](), Keeper.keep, Lease.bearer

    def note(keeper: Keeper, lease: Lease) -> None:
        held[lease.database.name] = lease
        keep(keeper, lease)

    def take_over(lease: Lease, releases: bool) -> Any:
        if not lease.fence and (old := held.get(lease.database.name)) and old.is_held:
            with contextlib.suppress(roost.Conflict):
                lease._keeper.run(lease.database.renew_lease(old.name, str(old.fence), 0))
        return bearer(lease, releases)

    monkeypatch.setattr(Keeper, "keep", note)
    monkeypatch.setattr(Lease, "bearer", take_over)
