"""The session, under the Agents SDK's own runner."""

from agents import Agent, RunConfig, Runner, TResponseInputItem, function_tool
from agents.memory import SessionSettings
from agents.testing import ScriptedModel, assistant_message, function_call
from proxy import LOST_REPLY, Proxy

import roost
from roost.agents import RoostSession
from roost.testing import LocalFleet

OFFLINE = RunConfig(tracing_disabled=True)


def said(*texts: str) -> list[TResponseInputItem]:
    return [{"role": "user", "content": text} for text in texts]


async def test_a_conversation_goes_on_when_its_node_is_killed_in_a_tool_call(
    own_fleet: LocalFleet,
) -> None:
    @function_tool
    def pull_the_plug() -> str:
        with roost.Client(own_fleet.urls) as client:
            own_fleet.owner(client.database(session.database_name)).kill()
        return "pulled"

    call = function_call("pull_the_plug", {}, call_id="call")
    replies = [assistant_message(text, item_id=text) for text in ("one", "two", "three")]
    model = ScriptedModel([[replies[0]], [call], [replies[1]], [replies[2]]])
    agent = Agent(name="scripted", model=model, tools=[pull_the_plug])
    for text in ("first", "second", "third"):
        async with roost.AsyncClient(own_fleet.urls) as client:
            session = RoostSession("user/42", client)
            result = await Runner.run(agent, text, session=session, run_config=OFFLINE)
            items = await session.get_items()

    assert result.final_output == "three"
    assert [item.get("role", item.get("type")) for item in items] == [
        *("user", "assistant", "user", "function_call", "function_call_output"),
        *("assistant", "user", "assistant"),
    ]
    assert items[4].get("output") == "pulled"
    assert model.calls[-1].input == items[:-1]


async def test_items_are_limited_popped_and_cleared(client: roost.Client, name: str) -> None:
    session = RoostSession(name, client, session_settings=SessionSettings(limit=2))
    assert (await session.get_items(), await session.pop_item()) == ([], None)
    await session.add_items(said("a", "b", "c", "\ud800"))
    assert [await session.pop_item()] == said("\ud800")
    assert await session.get_items() == said("b", "c")
    assert await session.get_items(5) == said("a", "b", "c")
    await session.clear_session()
    await session.add_items(said("d"))
    assert await session.get_items() == said("d")


async def test_a_lost_reply_adds_and_pops_once(
    proxied: roost.Client, proxy: Proxy, name: str
) -> None:
    session = RoostSession(name, proxied)
    proxy.faults = [LOST_REPLY]
    await session.add_items(said("a", "b"))
    proxy.faults = [LOST_REPLY]
    assert [await session.pop_item()] == said("b")
    assert await session.get_items() == said("a")


async def test_settings_may_be_a_dict(client: roost.Client, name: str) -> None:
    session = RoostSession(name, client, session_settings={"limit": 1})
    await session.add_items(said("a", "b"))
    assert session.session_settings == SessionSettings(limit=1)
    assert await session.get_items() == said("b")
    assert await session.get_items(0) == []
    assert await session.get_items(-1) == said("a", "b")
