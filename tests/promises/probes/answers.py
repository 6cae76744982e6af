#!/usr/bin/env python3
"""Random LangGraph threads whose questions change, and which are edited, answered twice and stopped by errors.

    answers.py BINARIES FIRST_SEED COUNT [--js] [--lie] [--faults]

Every answer and every update is unique. An answer may reach only the question that was shown for it, and the task that acts on it may run only once.
An update must be in the final state once if it was accepted, and not at all if it was refused. `--lie` uses LangGraph's own saver, which must be caught.
It needs the Python client with its extra `langgraph`. `--js` runs answers.mjs instead, on the built package in clients/typescript.
With `--faults` there are three nodes, which are killed, drained and paused meanwhile.
"""
import atexit
import operator
import os
import random
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path
from typing import Annotated, TypedDict

sys.path.insert(0, str(Path(__file__).resolve().parents[2] / "repro"))
import roost
from fleet import each, verdict
from langgraph.checkpoint.memory import InMemorySaver
from langgraph.func import task
from langgraph.graph import END, START, StateGraph
from langgraph.types import Command, Send, interrupt
from rig import Rig
from roost.langgraph import RoostSaver


class State(TypedDict):
    log: Annotated[list, operator.add]


class Outage(Exception):
    pass


class Thread:
    def __init__(self, seed):
        self.dice, self.config = random.Random(seed), {"configurable": {"thread_id": f"t{seed}"}}
        self.draft, self.failing, self.nodes, self.story, self.wrong = Counter(), set(), [], [], []
        self.meant, self.commands, self.accepted, self.refused, self.counts = {}, [], set(), set(), Counter()
        self.paid = Counter()
        self.graph = self.build("", saver, True)

    def build(self, prefix, saver, is_saved):
        builder, names = StateGraph(State), [prefix + it for it in "ab"[: self.dice.randint(1, 2)]]
        shape = self.dice.choice(["chain", "chain", "parallel", "sends"])
        self.story.append(f"{prefix or 'root'}: {shape} of {names}, saver {saver if prefix else ''}")
        for name, before in zip(names, [START, *names]):
            builder.add_node(name, self.node(name, is_saved))
            if shape != "sends":
                builder.add_edge(before if shape == "chain" else START, name)
        if shape == "sends":
            builder.add_conditional_edges(START, lambda state: [Send(it, state) for it in names], [*names, END])
        breakpoints = [it for it in names if is_saved and self.dice.random() < 0.15]
        self.story += [f"it stops before {it}" for it in breakpoints]
        return builder.compile(saver, interrupt_before=breakpoints)

    def node(self, name, is_saved):
        if self.dice.random() < (0.5, 0.2, 0)[len(name) - 1]:
            saver, calls = self.dice.choice([None, True] + [False] * is_saved), self.dice.choice([1, 1, 2])
            inner = self.build(name, saver if is_saved else None, is_saved and saver is not False)
            self.story.append(f"{name} calls it {calls} times")

            def call(_):
                for _ in range(calls):
                    inner.invoke({"log": []})

            return call
        count, is_in_task, is_numbered = self.dice.randint(1, 2), self.dice.random() < 0.25, self.dice.random() < 0.7
        delay = self.dice.choice([0, 0, 0.1])
        self.nodes.append(name)
        self.story.append(f"{name} asks {count}{' in tasks' * is_in_task}")

        @task
        def pay(answer):
            self.paid[answer] += 1
            return answer

        def ask(number):
            question = f"{name}{number * is_numbered} draft {self.draft[name, number]}"
            answer = interrupt(question)
            self.counts["answers taken"] += 1
            if question not in self.meant.get(str(answer), []):
                self.wrong.append(f"{answer} was for {self.meant.get(str(answer))}, and went to {question}")
            if is_saved and (receipt := pay(answer).result()) != answer:
                self.wrong.append(f"{answer} got the receipt of {receipt}")

        def work(_):
            time.sleep(delay)
            for it in range(count):
                task(ask)(it).result() if is_in_task else ask(it)
            if name in self.failing:
                raise Outage

        return work

    def send(self, given, config=None):
        try:
            self.graph.invoke(given, config or self.config)
            outcome = "ok"
        except Outage:
            outcome = "outage"
        except (roost.Rejected, roost.Conflict) as error:
            outcome = error.code
        except RuntimeError as error:
            if "multiple pending interrupts" not in str(error):
                raise
            outcome = "which"
        for update in (given.update or {}).get("log", []) if isinstance(given, Command) else []:
            (self.accepted if outcome in ("ok", "outage", "QUESTION_CHANGED", "CALL_CHANGED") else self.refused).add(update)
        self.outcome = outcome
        self.counts[outcome] += 1
        self.story.append(f"{given} -> {outcome}")

    def answer(self, shown, k):
        chosen = self.dice.sample(sorted(shown, key=shown.get), self.dice.randint(1, len(shown)))
        answers = {it: f"yes {k}.{n}" for n, it in enumerate(chosen)}
        self.meant |= {answer: [shown[it]] for it, answer in answers.items()}
        is_plain = len(shown) == 1 and self.dice.random() < 0.5
        command = Command(resume=answers[chosen[0]] if is_plain else answers, update={"log": [f"update {k}"]} if self.dice.random() < 0.3 else None)
        self.commands += [command] * (not is_plain)
        self.send(command)

    def edit(self, state, k):
        inner = [it.state for it in state.tasks if hasattr(it.state, "config") and it.state.next]
        config = self.dice.choice(inner).config if inner and self.dice.random() < 0.5 else self.config
        if self.dice.random() < 0.2:
            self.graph.update_state(config, None)
            self.story.append(f"edit with no change of {config['configurable'].get('checkpoint_ns', 'root')[:6]}")
            return
        self.graph.update_state(config, {"log": [f"edit {k}"]})
        self.accepted |= {f"edit {k}"} if config is self.config else set()
        self.counts["edits"] += 1
        self.story.append(f"edit {k} of {config['configurable'].get('checkpoint_ns', 'root')[:6]}")

    def play(self):
        self.send({"log": []})
        shown = {}
        for k in range(30):
            state, is_calm = self.graph.get_state(self.config, subgraphs=True), k > 14
            if not state.next and not state.tasks:
                break
            if self.story[-1][:4] != "edit":
                shown = {it.id: it.value for it in state.interrupts}
                self.story.append(f"shows {[(key[-4:], it) for key, it in shown.items()]}")
            self.failing = {it for it in self.nodes if not is_calm and self.dice.random() < 0.25}
            if not is_calm and self.dice.random() < 0.3:
                self.draft[changed := (self.dice.choice(self.nodes), self.dice.randrange(2))] += 1
                self.story[-1] += f"; {changed} changes"
            what = "answer" if is_calm else self.dice.choice(["answer"] * 4 + ["edit", "edit", "copy", "none", "replay"])
            if self.outcome == "CALL_CHANGED":
                what, self.outcome = "edit", ""
            if what == "answer" and shown:
                self.answer(shown, k)
            elif what == "copy" and self.commands:
                self.send(self.dice.choice(self.commands))
            elif what == "replay" and self.dice.random() < 0.4:
                past = self.dice.choice([it for it in self.graph.get_state_history(self.config) if it.metadata["step"] >= 0])
                self.story.append(f"replay of step {past.metadata['step']}, {past.metadata['source']}")
                self.accepted = {*past.values["log"]}
                self.commands = [it for it in self.commands if not it.update]
                self.send(None, past.config)
            elif what == "edit":
                try:
                    self.edit(state, k)
                except Exception as error:
                    if not any(it in str(error) for it in ("Ambiguous update", "not found")):
                        raise
            else:
                self.send(None)
        else:
            self.counts["unfinished"] += 1
        log = Counter(self.graph.get_state(self.config).values["log"])
        self.wrong += [f"{it} is there {log[it]} times" for it in sorted(self.accepted | self.refused) if log[it] != (it in self.accepted)]
        self.wrong += [f"{it} was paid {n} times" for it, n in self.paid.items() if n > 1]
        return self


def strike():
    dice = random.Random(first)
    while not is_over.wait(dice.uniform(4, 9)):
        print(fault := dice.choice(["kill", "kill", "drain", "pause"]), flush=True)
        fleet.strike(fault, dice.randrange(3), dice.uniform(1, 12))


has_faults, is_over = "--faults" in sys.argv, threading.Event()
fleet, first = Rig(), int(sys.argv[2])
for node in range(3 if has_faults else 1):
    fleet.up(node)
urls = [f"http://127.0.0.1:{port}" for port in fleet.ports.values()]
if has_faults:
    (striker := threading.Thread(target=strike, daemon=True)).start()
    atexit.register(lambda: is_over.set() or striker.join())
if "--js" in sys.argv:
    here = Path(__file__).resolve()
    env = {"PATH": os.environ["PATH"], "URL": ",".join(urls), "FIRST": sys.argv[2], "COUNT": sys.argv[3], "LIE": "1" * ("--lie" in sys.argv)}
    sys.exit(subprocess.run(["node", "--input-type=module"], input=here.with_suffix(".mjs").read_bytes(), cwd=here.parents[3] / "clients/typescript", env=env).returncode)
saver = InMemorySaver() if "--lie" in sys.argv else RoostSaver(roost.Client(urls), question_key=lambda it: it.lstrip("ab"))
threads = each(lambda seed: Thread(seed).play(), range(first, first + int(sys.argv[3])), threads=12)
broken = sorted((it for it in threads if it.wrong), key=lambda it: len(it.story))
for it in broken[:5]:
    print(it.config, it.wrong, *it.story, sep="\n    ")
print(dict(sum((it.counts for it in threads), Counter())), *(f"{it.config['configurable']['thread_id']}: {it.wrong[0]}" for it in broken[:40]), sep="\n")
verdict(not broken, f"{len(broken)} of {len(threads)} threads broke a rule")
