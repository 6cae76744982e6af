"""A small fleet whose every path can be made to fail in part: to the bucket, to its peers and to its disk."""

import asyncio
import contextlib
import re
import subprocess

from fleet import Fleet, Node
from meddler import Meddler

# While the file that DELAY names holds a number, each positioned read and write waits that many milliseconds.
SLOW_DISK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>

static int delay_ms(void) {
    int ms = 0;
    FILE *file = fopen(getenv("DELAY"), "r");
    if (file && fscanf(file, "%d", &ms) != 1) ms = 0;
    if (file) fclose(file);
    return ms;
}

static ssize_t delayed(const char *name, int file, const void *buffer, size_t size, off64_t offset) {
    for (int waited = 0; waited < delay_ms(); waited += 20) usleep(20000);
    ssize_t (*real)(int, const void *, size_t, off64_t) = dlsym(RTLD_NEXT, name);
    return real(file, buffer, size, offset);
}

ssize_t pread64(int f, void *b, size_t n, off64_t o) { return delayed("pread64", f, b, n, o); }
ssize_t pwrite64(int f, const void *b, size_t n, off64_t o) { return delayed("pwrite64", f, b, n, o); }
"""


class GrayNode(Node):
    def __init__(self, fleet, index):
        super().__init__(fleet, index)
        self.disk_delay = fleet.data / f"{self.name}.delay"
        self.environment |= {"LD_PRELOAD": str(fleet.data / "slow-disk.so"), "DELAY": str(self.disk_delay)}
        self.log_read = 0

    async def relay(self, reader, writer):
        """Each piece first passes the fleet's `peer_faults`, which may hold it up or end its connection."""
        caller = self.fleet.by_host[writer.get_extra_info("peername")[0]]

        async def pump(source, sink):
            with contextlib.suppress(OSError), contextlib.closing(sink):
                while data := await source.read(1 << 16):
                    for fault in list(self.fleet.peer_faults):
                        await fault(caller, self, len(data))
                    sink.write(data)
                    await sink.drain()

        with contextlib.suppress(OSError, asyncio.CancelledError), contextlib.closing(writer):
            inner_reader, inner_writer = await asyncio.open_connection(self.host, self.peer_port)
            await asyncio.gather(pump(reader, inner_writer), pump(inner_reader, writer))

    def news(self):
        """The lines that it has logged since the last call."""
        with open(self.fleet.logs / f"{self.name}.log", "rb") as log:
            log.seek(self.log_read)
            whole_lines = b"".join(log.read().rpartition(b"\n")[:2])
        self.log_read += len(whole_lines)
        return re.findall(r"(?m)^\S+ +(INFO|WARN|ERROR) (.*)$", whole_lines.decode(errors="replace"))


class GrayFleet(Fleet):
    def __init__(self, binaries, data, logs, is_direct=False, node=GrayNode, **settings):
        super().__init__(binaries, data, logs, node=node, **settings)
        self.meddler, self.peer_faults, self.is_direct = Meddler(self.bucket_http.address), [], is_direct
        compiler = ["cc", "-shared", "-fPIC", "-xc", "-", "-o", data / "slow-disk.so", "-ldl"]
        subprocess.run(compiler, input=SLOW_DISK.encode(), check=True)

    async def start(self):
        # Behind the proxy the bucket does not hear when a request is abandoned, so on a narrow one it would go on.
        if not self.is_direct:
            self.endpoint = await self.meddler.start(self.bucket_http.address[0])
        await super().start()
