"""One worker of the service. It keeps no state, so run as many as you like, and kill any.

python worker.py PORT ROOST_URL...
"""

import asyncio
import contextlib
import json
import logging
import sys
from typing import Any

from aiohttp import web
from langgraph.types import Command

import agent
import roost
from model import ScriptedModel
from roost.langgraph import RoostSaver

PREFIX = "chat."
# For this long after its worker dies, a chat waits for another. The default is 30.
LEASE_S = 10
EVENTS_AFTER = "SELECT id, kind, text FROM events WHERE id > ? ORDER BY id"


class Worker:
    def __init__(self, client: roost.AsyncClient) -> None:
        self.client = client
        self.saver = RoostSaver(client, prefix=PREFIX, lease_s=LEASE_S)
        self.graph = agent.build(client, self.saver, ScriptedModel())

    async def post(self, request: web.Request) -> web.Response:
        """Runs a turn, for `{"text": ...}` or for `{"answers": {QUESTION_ID: "yes"}}`."""
        body = await request.json()
        given: Any = (
            Command(resume=body["answers"])
            if "answers" in body
            else {"messages": [("user", body["text"])]}
        )
        try:
            # The turn goes on if the page is closed.
            await asyncio.shield(self.graph.ainvoke(given, config_of(request)))
        except roost.NotExecuted as refusal:
            # A double click gets this, since a chat has one runner at a time.
            return web.json_response({"code": refusal.code}, status=409)
        return await self.get(request)

    async def get(self, request: web.Request) -> web.Response:
        status = await self.saver.astatus(request.match_info["chat"])
        state = await self.graph.aget_state(config_of(request))
        questions = {it.id: it.value for it in state.interrupts}
        return web.json_response({"status": status, "questions": questions})

    async def events(self, request: web.Request) -> web.StreamResponse:
        """Streams a chat's events, whichever worker writes them. `?after=ID` resumes."""
        chat = self.client.database(self.saver.database_name(request.match_info["chat"]))
        response = web.StreamResponse(headers={"Content-Type": "application/x-ndjson"})
        await response.prepare(request)
        with contextlib.suppress(ConnectionError):
            async for row in chat.tail(EVENTS_AFTER, after=int(request.query.get("after", 0))):
                await response.write(json.dumps(row).encode() + b"\n")
        return response

    async def attend(self, due: roost.Due) -> None:
        """Resumes a dead worker's run, or sends a reminder. If this fails, it comes due again."""
        try:
            if config := await self.saver.arecovery(due):
                await self.graph.ainvoke(None, config)
            elif not due.is_lease:
                # The fence lets only one worker do this, so the reminder is sent once.
                chat = self.client.database(due.db).fenced(due.fence)
                done = ("DELETE FROM roost_timers WHERE name = ?", [due.name])
                await chat.batch([(agent.ADD_EVENT, ["reminder", due.payload]), done])
        except roost.Conflict:
            pass  # Another worker has it.
        except Exception:
            logging.exception("%s of %s has failed", due.name, due.db)


def config_of(request: web.Request) -> dict[str, Any]:
    return {"configurable": {"thread_id": request.match_info["chat"]}}


async def serve(port: int, urls: list[str]) -> None:
    async with roost.AsyncClient(urls) as client, asyncio.TaskGroup() as tasks:
        worker, app = Worker(client), web.Application()
        app.router.add_post("/chats/{chat}", worker.post)
        app.router.add_get("/chats/{chat}", worker.get)
        app.router.add_get("/chats/{chat}/events", worker.events)
        runner = web.AppRunner(app, handler_cancellation=True)
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", port).start()
        print(f"http://127.0.0.1:{runner.addresses[0][1]}", flush=True)

        async for due in client.due(PREFIX):
            tasks.create_task(worker.attend(due))


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(serve(int(sys.argv[1]), sys.argv[2:]))
