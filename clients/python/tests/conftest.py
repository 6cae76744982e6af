import uuid
from collections.abc import AsyncIterator, Iterator

import pytest
from proxy import Proxy, proxy_to

import roost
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
