"""What a client is told of quotas, revocations and suspensions."""

import os
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

import pytest

import roost
from roost.testing import local_fleet

ROOST = os.environ.get("ROOST_BIN", "roost")


@dataclass
class Operator:
    directory: Path
    url: str = ""
    admin_token: str = ""

    def run(self, words: str) -> str:
        env = os.environ | {"ROOST_URL": self.url, "ROOST_TOKEN": self.admin_token}
        command = [ROOST, *words.split()]
        return subprocess.check_output(command, cwd=self.directory, env=env, text=True).strip()

    def agent_token(self) -> str:
        return self.run("token create --prefix=acme. --tenant=acme --sql-only")


@pytest.fixture
def operator(tmp_path: Path) -> Iterator[Operator]:
    issuer = Operator(tmp_path)
    issuer.run("token keygen")
    with local_fleet("--nodes=1", f"--keys={tmp_path / 'roost.pub'}") as fleet:
        yield Operator(tmp_path, fleet.urls[0], issuer.run("token create --admin"))


def test_a_full_tenant_is_told_so_and_can_still_read_and_delete(operator: Operator) -> None:
    operator.run("tenant quota acme --databases=1 --storage=256KiB")
    with roost.Client(operator.url, token=operator.agent_token()) as client:
        db = client.database("acme.1")
        db.execute("CREATE TABLE t AS SELECT 1 AS n")
        with pytest.raises(roost.QuotaExceeded, match="DATABASE_QUOTA_EXCEEDED"):
            client.database("acme.2").execute("CREATE TABLE t (n)")
        with pytest.raises(roost.QuotaExceeded, match="STORAGE_QUOTA"), db.transaction() as tx:
            tx.execute("INSERT INTO t VALUES (zeroblob(300000))")
        assert db.execute("DELETE FROM t RETURNING n").rows == [(1,)]


def test_a_stopped_token_or_tenant_is_not_retried(operator: Operator) -> None:
    token = operator.agent_token()
    with roost.Client(operator.url, token=token) as client:
        for stop, undo, code in [
            (f"token revoke {token}", f"token reinstate {token}", "TOKEN_REVOKED"),
            ("tenant suspend acme", "tenant resume acme", "TENANT_SUSPENDED"),
        ]:
            operator.run(stop)
            with pytest.raises(roost.Blocked, match=f"{code}.*attempt 1"):
                client.database("acme.1").execute("SELECT 1")
            operator.run(undo)
            assert client.database("acme.1").execute("SELECT 1").rows == [(1,)]


def test_a_rate_is_waited_out_until_the_deadline(operator: Operator) -> None:
    def ask(client: roost.Client, times: int) -> None:
        for _ in range(times):
            client.database("acme.1").execute("SELECT 1")

    operator.run("tenant quota acme --rate=1")
    token = operator.agent_token()
    with roost.Client(operator.url, token=token) as patient:
        ask(patient, times=3)
    hasty = roost.Client(operator.url, token=token, deadline_s=0.9)
    with hasty, pytest.raises(roost.RateLimited):
        ask(hasty, times=100)
