# Our own clients

## The Python client's rate

**Problem.** With 200 calls at once the async client did 26 commits a second, where plain aiohttp did 1,655. httpcore's pool looks at every connection for every waiting request.

| option | verdict |
|---|---|
| aiohttp for asyncio | Chosen. It repeats a PUT or a DELETE by itself when a connection breaks, which would hide a first copy, so a middleware stops that. It has no limit on a stalled upload, so each chunk resets a timer. |
| urllib3 for threads | Not built. It applies the timeout for connecting to sending too. |
| One `httpx.Client` lent to each thread's request | Chosen for threads. Each pool then has one connection. |

Commits a second by `tests/measure_rate.py cloud`, timed alternately on one node of a busy machine of 32 cores:

| calls at once | plain aiohttp | our client | ratio |
|---|---|---|---|
| 200 | 1,338; 1,408; 1,453 | 1,351; 1,378; 1,329 | 1.01; 0.98; 0.91 |
| 1,000 | 2,025; 2,060; 2,290 | 1,645; 1,818; 1,887 | 0.81; 0.88; 0.82 |
| 1,000, with one JSON encoder kept | 2,147; 2,486; 2,373 | 1,946; 2,042; 1,998 | 0.91; 0.82; 0.84 |

What is left is spread thin: two timers for each request, the generators, and the collector's passes over 1,000 calls' objects.

## What a refusal proves

See [proxy_repeat_refused](bugs/proxy_repeat_refused.md).

## A date on every copy

A client whose clock was over eight minutes behind used to drop `Roost-Not-After` after the first `TOO_LATE`, and so sent every write undated.
The refusal now carries the node's time. It is in the body, since a proxy may replace `Date`. The console sent no date at all, and now does.

## `--allow-origin`

There is no wildcard. A node without keys takes the flag too, since `roost dev` beside a local web server is its first use, and the operator has named the site.

## Making LangGraph.js wait, through public interfaces

**Problem.** By default LangGraph.js starts a step while the last is being saved. Even with `durability: "sync"` it starts a resumed node before the answer is saved. It gives a checkpointer no hook between steps, and no name for a run.

| option | verdict |
|---|---|
| Tell users to pass `durability: "sync"` | An option is no fix, and it misses the resumed node. |
| Wrap `Pregel.prototype.stream` | It patches the library, and misses a second copy of it. |
| Put a run's id in the config that `getTuple` returns | LangGraph passes that on to `put`, but its conformance tests forbid any extra field. |
| `getTuple` leaves a writer, and a LangChain callback (`registerConfigureHook`), in its caller's asynchronous context | Chosen. LangChain awaits the callback before each node, task and tool. |

Two things failed on the way.

- In Node.js 20 the first `enterWith` of a process came before promises were being followed. It put that run's callback on everything, and one failed save then failed every later run. The module now uses its storage once as it loads. The tests were also run on Node.js 24, whose storage works differently.
- A subclass that awaits before `getTuple` escapes the context. Refusing its saves with a rejected promise let the tool run, since LangGraph looks at those only at the end. `putWrites` now throws at once.

**Conflicts** need one rule, because a run's reads and saves are tied together: a thread has one stamp, and a save applies only if the stamp is the one that was read or its writer's own.

**Versions** have a random fraction. With LangGraph's whole numbers, two branches of a thread give one version to different values.
