"""Plays one chat against real workers and a real fleet, and kills a worker in mid-reply."""

import asyncio
import contextlib
import json
import os
import subprocess
import sys
from collections.abc import AsyncIterator, Iterator
from pathlib import Path

import aiohttp

import roost
from roost.testing import local_fleet

REMINDER = "Have your 40 euros arrived?"


@contextlib.contextmanager
def worker(urls: list[str], **env: str) -> Iterator[str]:
    """Gives the chat's URL on a new worker, which is killed with no warning when the block ends."""
    command = [sys.executable, str(Path(__file__).with_name("worker.py")), "0", *urls]
    with subprocess.Popen(command, stdout=subprocess.PIPE, text=True, env=os.environ | env) as it:
        try:
            assert it.stdout is not None
            yield it.stdout.readline().strip() + "/chats/ann"
        finally:
            it.kill()


class Page:
    """What a chat's web page would do."""

    def __init__(self, http: aiohttp.ClientSession) -> None:
        self.http, self.last_event, self.reply = http, 0, ""
        self.shown: list[str] = []

    async def follow(self, chat: str) -> AsyncIterator[None]:
        """Takes in the events that it has not seen, and yields after each."""
        async with self.http.get(f"{chat}/events?after={self.last_event}") as response:
            async for line in response.content:
                self.last_event, kind, text = json.loads(line)
                if kind in ("begin", "word"):
                    # A reply that begins again replaces the one that broke off.
                    self.reply = self.reply + text if kind == "word" else ""
                else:
                    self.shown.append(text or self.reply.strip())
                    print(f"{'agent' if kind == 'end' else kind}: {self.shown[-1]}")
                yield

    async def post(self, chat: str, body: object) -> None:
        # If the worker dies under a request, the events still say how the turn has ended.
        with contextlib.suppress(aiohttp.ClientConnectionError):
            await self.http.post(chat, json=body)

    async def wait_for(self, chat: str, status: str) -> dict[str, str]:
        """Gives the questions that are open then."""
        while (state := await (await self.http.get(chat)).json())["status"] != status:
            await asyncio.sleep(0.1)
        return dict(state["questions"])


async def play(page: Page, urls: list[str]) -> None:
    with worker(urls, HANG_AFTER="news:") as chat:
        print("ann: My order arrived broken.")
        await page.post(chat, {"text": "My order arrived broken."})
        async for _ in page.follow(chat):
            if page.shown:
                break
        [(question, text)] = (await page.wait_for(chat, "waiting")).items()
        print(f"to the staff: {text}\nthe staff, with a double click: yes")
        answer = {"answers": {question: "yes"}}
        clicks = asyncio.gather(page.post(chat, answer), page.post(chat, answer))
        async for _ in page.follow(chat):
            if page.reply == "Good news: ":
                break
    print(f"-- the worker is killed after {page.reply!r}, and another is started")
    await clicks

    with worker(urls) as chat:
        async for _ in page.follow(chat):
            if {"Good news: your refund is on its way.", REMINDER} <= {*page.shown}:
                break
        await page.wait_for(chat, "idle")


async def main() -> None:
    with local_fleet() as fleet:
        async with aiohttp.ClientSession(timeout=aiohttp.ClientTimeout()) as http:
            await play(page := Page(http), fleet.urls)
        async with roost.AsyncClient(fleet.urls) as client:
            queries = ["SELECT euros FROM refunds", "SELECT name FROM roost_timers"]
            refunds, timers = await client.database("chat.ann").batch(queries)
    assert (refunds.rows, timers.rows, page.shown.count(REMINDER)) == ([(40,)], [], 1)
    print("-- one refund was paid, and one reminder was sent")


if __name__ == "__main__":
    asyncio.run(main())
