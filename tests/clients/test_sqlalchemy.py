"""SQLAlchemy and Alembic against a real fleet."""

import uuid

import pytest
from alembic.migration import MigrationContext
from alembic.operations import Operations
from sqlalchemy import create_engine, text


@pytest.fixture
def engine(fleet):
    address = fleet.nodes[0].url.removeprefix("http://")
    engine = create_engine(f"sqlite+libsql://{address}/db/{uuid.uuid4()}/")
    with engine.begin() as db:
        db.execute(text("CREATE TABLE users (id INTEGER PRIMARY KEY, name TEXT)"))
        db.execute(text("CREATE TABLE posts (owner INTEGER REFERENCES users ON DELETE CASCADE)"))
        db.execute(text("INSERT INTO users VALUES (1, 'ann')"))
        db.execute(text("INSERT INTO posts VALUES (1), (1)"))
    return engine


def posts(engine):
    with engine.connect() as db:
        return db.scalar(text("SELECT count(*) FROM posts"))


def test_a_batch_migration_keeps_the_children_of_its_table(engine):
    with engine.begin() as db:
        with Operations(MigrationContext.configure(db)).batch_alter_table("users") as users:
            users.alter_column("name", nullable=False)
        with pytest.raises(ValueError, match="NOT NULL"):
            db.execute(text("INSERT INTO users VALUES (2, NULL)"))
    assert posts(engine) == 2
    with engine.begin() as db:
        db.execute(text("DELETE FROM users"))
    assert posts(engine) == 0


def test_a_savepoint_works_in_a_transaction_and_is_refused_outside_one(engine):
    with engine.begin() as db, pytest.raises(ValueError, match="STATEMENT_WITHOUT_EFFECT"):
        db.begin_nested()
    with engine.begin() as db:
        db.exec_driver_sql("BEGIN")
        nested = db.begin_nested()
        db.execute(text("DELETE FROM posts"))
        nested.rollback()
    assert posts(engine) == 2
