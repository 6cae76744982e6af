"""The manual's `env.py` for Alembic, run as it is written by many workers at once."""

import re
import subprocess
import sys
import uuid
from pathlib import Path

from conftest import Fleet
from sqlalchemy import create_engine, text

MANUAL = (Path(__file__).parents[2] / "docs/clients.md").read_text()
MIGRATIONS = [
    """op.execute("CREATE TABLE prices (id INTEGER PRIMARY KEY, amount INTEGER)")
    op.execute("CREATE TABLE tags (price INTEGER REFERENCES prices ON DELETE CASCADE)")
    op.execute("INSERT INTO prices VALUES (1, 3)")
    op.execute("INSERT INTO tags VALUES (1)")""",
    """op.execute("UPDATE prices SET amount = amount * 100")""",
    """with op.batch_alter_table("prices") as prices:
        prices.alter_column("amount", nullable=False)""",
    """op.execute("DROP TABLE tags")
    op.execute("DELETE FROM nowhere")""",
]
# It waits for a line, so that all the workers begin together.
WORKER = """import sys
from alembic import command, config
import sqlalchemy_libsql
settings = config.Config()
settings.set_main_option("script_location", sys.argv[1])
print(flush=True)
input()
command.upgrade(settings, sys.argv[2])
"""


def upgrade(folder: Path, revision: str, count: int) -> list[int]:
    command = [sys.executable, "-c", WORKER, folder, revision]
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "bufsize": 0}
    workers = [subprocess.Popen(command, **pipes) for _ in range(count)]
    for worker in workers:
        worker.stdout.readline()
    for worker in workers:
        worker.stdin.write(b"\n")
    return [worker.wait() for worker in workers]


def test_alembic_applies_each_migration_once(fleet: Fleet, tmp_path: Path) -> None:
    url = f"sqlite+libsql://{fleet.nodes[0].url.removeprefix('http://')}/db/{uuid.uuid4()}/"
    example = re.search("## SQLAlchemy.*?```python\n(.*?)```", MANUAL, re.DOTALL)[1]
    imports = "from alembic import context\nfrom sqlalchemy import create_engine\n"
    (tmp_path / "env.py").write_text(f"{imports}engine = create_engine({url!r})\n{example}")
    (tmp_path / "versions").mkdir()
    for n, body in enumerate(MIGRATIONS):
        names = f"revision = 'r{n}'\ndown_revision = {f'r{n - 1}' if n else None!r}"
        (tmp_path / f"versions/r{n}.py").write_text(f"from alembic import op\n{names}\ndef upgrade():\n    {body}\n")

    assert upgrade(tmp_path, "r0", 4) == [0] * 4
    assert upgrade(tmp_path, "r2", 4) == [0] * 4
    assert upgrade(tmp_path, "r3", 1) == [1]
    with create_engine(url).connect() as db:
        found = db.execute(text("SELECT amount, price, version_num FROM prices, tags, alembic_version")).all()
    assert found == [(300, 1, "r2")]
