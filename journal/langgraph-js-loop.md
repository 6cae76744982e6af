# Waiting in LangGraph.js's loop, and holding streams

**Problem.** The TypeScript saver patched nothing. Its first read left a writer and a LangChain callback in the asynchronous context. Six bugs came of that: queues passed the context to other runs, CommonJS had another copy of LangChain,
the callback waited inside a node's timeout, and nothing lay between a task's result and its save.

| option | outcome |
|---|---|
| Keep the callback, and teach it threads, attempts and both copies | Not built. A stall would still fail a node that has a timeout, and task results and streams would still not wait. |
| Make `"sync"` the default | Not built. It waits only after a step: not for an input, an answer or a task. |
| **Wrap `_streamIterator`, `_runLoop` and `bulkUpdateState`** | Chosen. The loop's class is not exported, but `_runLoop` is given each instance. The run travels in the config, under a symbol. |

It costs the claim that nothing is patched, and ties the saver to LangGraph.js 1.8; only 1.8.3 was tested. A run whose config lacks the symbol, or whose loop lacks a field, is refused before its first node.

## Streams

Both savers hold each chunk that the loop emits until the saves begun before it have ended.

In Python a reader gets chunks only when the runner yields. Waiting in `stream` itself was ruled out by reading: `invoke` reads a stream too, so a step's writes and its checkpoint would go one after the other.
So a subclass of the runner waits only where the next yield may be far off: while other tasks are at work, or before an error.
