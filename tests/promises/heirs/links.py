"""Proxies between nodes, from port 8002 of each host given to its 8001. Each line of input is the JSON list of [from, to] that are cut."""
import asyncio, json, sys

cut: set[tuple[str, str]] = set()


async def pump(reader: asyncio.StreamReader, writer: asyncio.StreamWriter, link: tuple[str, str]) -> None:
    try:
        while data := await reader.read(1 << 18):
            while link in cut:
                await asyncio.sleep(0.05)
            writer.write(data)
            await writer.drain()
    except OSError:
        pass
    while link in cut:
        await asyncio.sleep(0.05)
    writer.close()


async def join(reader: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
    source, host = writer.get_extra_info("peername")[0], writer.get_extra_info("sockname")[0]
    try:
        far_reader, far_writer = await asyncio.open_connection(host, 8001, local_addr=(source, 0))
    except OSError:
        return writer.close()
    await asyncio.gather(pump(reader, far_writer, (source, host)), pump(far_reader, writer, (host, source)))


async def main() -> None:
    await asyncio.start_server(join, sys.argv[1:], 8002)
    while line := await asyncio.to_thread(sys.stdin.readline):
        cut.clear()
        cut.update(map(tuple, json.loads(line)))


asyncio.run(main())
