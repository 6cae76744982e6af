"""Tokens and TLS, against nodes that demand them."""

import os
import subprocess
from collections.abc import Iterator
from pathlib import Path

import pytest
import trustme
from conversation import agent, question, thread

import roost
from roost.langgraph import RoostSaver
from roost.testing import LocalFleet, local_fleet

ROOST = os.environ.get("ROOST_BIN", "roost")


def test_a_token_allows_only_what_it_covers(tmp_path: Path) -> None:
    def token(*words: str) -> str:
        return subprocess.check_output([ROOST, "token", *words], cwd=tmp_path, text=True)

    token("keygen")
    writer, reader = (
        token("create", "--prefix=thread."),
        token("create", "--prefix=thread.", "--read-only"),
    )
    with local_fleet("--nodes=1", f"--keys={tmp_path / 'roost.pub'}") as fleet:
        with roost.Client(fleet.urls, token=writer) as client:
            state = agent().compile(RoostSaver(client)).invoke(question(), thread("a"))
            with pytest.raises(roost.Rejected, match="FORBIDDEN"):
                client.database("other").execute("SELECT 1")
        with roost.Client(fleet.urls, token=lambda: reader) as client:
            assert agent().compile(RoostSaver(client)).get_state(thread("a")).values == state
            assert RoostSaver(client).get_tuple(thread("unused")) is None
        with roost.Client(fleet.urls) as client, pytest.raises(roost.Rejected):
            client.database("thread.a").execute("SELECT 1")


@pytest.fixture
def tls_url(own_fleet: LocalFleet, tmp_path: Path) -> Iterator[str]:
    """One more node, whose authority is in `ca.pem`."""
    authority, pem = trustme.CA(), tmp_path / "node.pem"
    authority.cert_pem.write_to_path(tmp_path / "ca.pem")
    authority.issue_cert("127.0.0.1").private_key_and_cert_chain_pem.write_to_path(pem)
    command = [
        *(ROOST, "serve", "--bucket=s3://roost", f"--endpoint={own_fleet.bucket.url}"),
        *("--listen=127.0.0.1:0", "--peer-listen=127.0.0.1:0", f"--data={tmp_path / 'node'}"),
        *(f"--tls-cert={pem}", f"--tls-key={pem}", "--exit-with-stdin"),
    ]
    keys = os.environ | {"AWS_ACCESS_KEY_ID": "tls", "AWS_SECRET_ACCESS_KEY": "unused"}
    pipe = subprocess.PIPE
    with subprocess.Popen(command, stdin=pipe, stdout=pipe, text=True, env=keys) as node:
        assert node.stdout is not None
        yield "https://" + node.stdout.readline().split()[-1]


async def test_a_private_authority_is_trusted_only_if_given(tls_url: str, tmp_path: Path) -> None:
    with roost.Client(tls_url, ca=tmp_path / "ca.pem") as client:
        assert client.database("a").execute("SELECT 1").rows == [(1,)]
    async with roost.AsyncClient(tls_url, ca=tmp_path / "ca.pem") as trusting:
        assert (await trusting.database("a").execute("SELECT 1")).rows == [(1,)]
    with roost.Client(tls_url) as client, pytest.raises(roost.Rejected, match="UNTRUSTED"):
        client.database("a").execute("SELECT 1")
