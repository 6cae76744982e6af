#!/usr/bin/env python3
"""Plays faults against a fleet with so many databases awake that they are inherited, and judges what its clients saw."""
import argparse, asyncio, json, signal, sys
from asyncio import gather, sleep
from pathlib import Path
import judge
from load import Load
from world import World, now

FAULTS = "restart,pause,two-deaths,late,restart-twice,pause-heir,stall,kill-then-restart,lossy-kill,pause-then-restart,drain-all,cut,kill,drain"
parser = argparse.ArgumentParser(description=__doc__)
parser.add_argument("binaries", type=lambda path: Path(path).resolve())
parser.add_argument("--older", type=lambda path: Path(path).resolve(), help="the folder of the build to begin on; then give the faults roll and upgrade")
parser.add_argument("--out", type=Path, default=Path("out/heirs"))
parser.add_argument("--faults", default=FAULTS, help="those of world.py, in order")
parser.add_argument("--bucket", default="--latency s3", help="the test bucket's flags")
for flag, default in dict(seed=1, nodes=3, databases=600, writes_per_s=150, reads_per_s=1500, reads=20, burst=30, backups=2, memory_mb=2048, import_rows=150, gap=14.0, pace=6.0, quiet=150.0).items():
    parser.add_argument("--" + flag.replace("_", "-"), type=type(default), default=default)
for flag in "timers", "feed", "links":
    parser.add_argument("--" + flag, action="store_true")
options = parser.parse_args()


async def back_up(world: World, windows: list[dict]) -> None:
    await sleep(world.random.uniform(0, 8))
    t0 = now()
    code, said = await world.command("backup", "--bucket=s3://rec/live", "--to=s3://rec/vault", world.store, "--keep=99")
    world.note("command", t0, what="backup", code=code, said=said)
    windows += [{"t0": t0, "t1": now(), "generation": len(windows) + 1}] * (code == 0)


async def read_backup(world: World, load: Load, window: dict) -> None:
    t0, generation = now(), window["generation"]
    node, place = 50 + generation, f"s3://rec/restored{generation}"
    code, said = await world.command("backup", "restore", "--bucket=s3://rec/vault", "--to", place, "--generation", generation, world.store, "--requests-per-s=3000")
    world.note("command", t0, what="restore", code=code, said=said)
    await world.command("fleet", "set", "--bucket", place, world.store, "--accept-earlier-tokens")
    world.start(node, f"restored{generation}")
    if await world.ready([node]):
        if options.timers:
            workers = [load.spawn(load.worker(node)) for _ in range(4)]
            await sleep(35)
            [worker.cancel() for worker in workers]
            world.note("restored", t0, generation=generation)
        await load.read_all(node, window)
    await world.end(node)


async def play(world: World) -> None:
    await world.up()
    load, windows, backup = Load(world), [], None
    ramp = options.databases / options.writes_per_s * 4
    writers = [load.spawn(load.writer(ramp * k / options.databases)) for k in range(options.databases)]
    readers = [load.spawn(work) for work in (load.readers(), load.listings(), load.bucket_exports(), *(load.tail() for _ in range(12)))]
    [load.spawn(load.follow(f"hot{k % 3}", k)) for k in range(6)]
    writers += [load.spawn(load.append(f"hot{k % 3}")) for k in range(12)]
    load.spawn(world.count_inheritances())
    if options.feed:
        token = (await world.command("token", "create", "--prefix", "b-", "--tenant", "b", "--read-only"))[1].split()[-1]
        [load.spawn(load.feed(*reader)) for reader in (("all", ""), ("prefix", "a-"), ("token", "b-", token))]
    followers = [load.spawn(load.worker()) for _ in range(4 * options.timers)]
    await sleep(ramp)
    faults = options.faults.split(",")
    backed_up = world.random.sample(range(len(faults)), min(len(faults), options.backups))
    for k, fault in enumerate(faults):
        await sleep(options.gap * world.random.uniform(0.7, 1.3))
        load.spawn(load.provoke())
        await sleep(world.random.uniform(0.5, 1.4))
        if k in backed_up and (backup is None or backup.done()) and load.has_format_5:
            backup = load.spawn(back_up(world, windows))
        if options.feed and load.has_format_5:
            load.spawn(world.after(world.random.uniform(0, 8), load.feed(f"since fault {k}", f"a-{k % 9 + 1}")))
        load.spawn(world.after(world.random.uniform(2, 9), load.provoke()))
        await world.fault(fault)
        if fault == "upgrade":
            await sleep(6)
            load.has_format_5 = True
    await sleep(5)
    load.is_over = True
    [db.nudge.set() for db in load.active.values()]
    [reader.cancel() for reader in readers]
    if stuck := (await asyncio.wait(writers, timeout=90))[1]:
        world.note("odd", now(), what=f"{len(stuck)} writers never finished", names=list(load.active))
    if backup:
        await backup

    async def read_back() -> None:
        t0 = now()
        await sleep(50 if options.timers else 5)
        is_busy = lambda: any(e["k"] in ("due", "run due") and e["t1"] > now() - 20 for e in world.record)
        while now() < t0 + options.quiet and (is_busy() or judge.judge(json.loads(json.dumps(world.record)))[1]["the feed misses nothing"]):
            await sleep(10)
        print(f"quiet after {now() - t0:.0f} s")
        world.note("quiet", now(), timers=options.timers)
        [task.cancel() for task in followers]
        await gather(*(world.bounce(i, 0) for i in world.all))
        await world.ready(world.all)
        await load.read_all()
        t0 = now()
        code, said = await world.command("verify", "--bucket=s3://rec/live", world.store)
        world.note("command", t0, what="verify", code=code, said=said[-700:])
    await gather(read_back(), *(read_backup(world, load, window) for window in windows))
    print(f"{len(load.names)} databases; {sum(world.inherited.values())} inheritances")


options.out.mkdir(parents=True, exist_ok=True)
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
played = World(options)
try:
    asyncio.run(play(played))
finally:
    played.down()
    (options.out / "record.json").write_text(text := json.dumps(played.record))
sys.exit(not judge.report(json.loads(text)))
