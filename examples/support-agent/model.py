"""A model that follows a script, so the example needs no key. Any chat model can replace it."""

import asyncio
import os
import uuid
from collections.abc import AsyncIterator
from typing import Any, Self

from langchain_core.language_models import BaseChatModel
from langchain_core.messages import AIMessageChunk, BaseMessage, ToolCall
from langchain_core.outputs import ChatGenerationChunk, ChatResult

# By the result of the tool that it has called, if any.
REPLIES = {
    None: "I am sorry. I will ask for a refund.",
    "refunded": "Good news: your refund is on its way.",
    "declined": "I am afraid that we cannot refund this.",
}


class ScriptedModel(BaseChatModel):
    @property
    def _llm_type(self) -> str:
        return "scripted"

    def bind_tools(self, *_: Any, **__: Any) -> Self:
        return self

    def _generate(self, *_: Any, **__: Any) -> ChatResult:
        raise NotImplementedError("it only streams")

    async def _astream(
        self, messages: list[BaseMessage], *_: Any, **__: Any
    ) -> AsyncIterator[ChatGenerationChunk]:
        result = messages[-1].text if messages[-1].type == "tool" else None
        for word in REPLIES[result].split():
            yield ChatGenerationChunk(message=AIMessageChunk(content=word + " "))
            if word == os.environ.get("HANG_AFTER"):
                # This lets the demo kill a worker in the middle of a reply.
                await asyncio.Event().wait()
        if result is None:
            call = ToolCall(name="refund", args={"euros": 40}, id=uuid.uuid4().hex)
            yield ChatGenerationChunk(message=AIMessageChunk(content="", tool_calls=[call]))
