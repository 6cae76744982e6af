#!/usr/bin/env python3
"""Runs a command against SeaweedFS as s3://, Azurite as az://, and our own stand-in for Google's store as gs://.

    tests/stores/run.py WEED AZURITE_BLOB COMMAND...

The command finds the store in ROOST_TEST_BUCKET and ROOST_TEST_ENDPOINT, with its credentials beside them.
"""

import base64
import contextlib
import email.utils
import hmac
import itertools
import os
import secrets
import signal
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request

HOST = "127.0.0.1"
NAME = "roost"
START_LIMIT_S = 120
# Below those of the other tests, and those that the kernel gives to whoever asks for any.
PORTS = itertools.count(9200)
# Azurite is one thread, which answers about 600 requests a second on a core of its own. Nodes that took it for
# a cloud's store would each send it 512 writes at once as they join, and a copy of each that seems late.
ONE_THREADS_WRITES_PER_S = "150"


@contextlib.contextmanager
def running(command, directory, env):
    """The store's log is shown only if something fails."""
    with tempfile.TemporaryFile("w+", errors="replace") as log:
        process = subprocess.Popen(
            command, cwd=directory, env=os.environ | env, stdout=log, stderr=log, start_new_session=True
        )
        try:
            yield
        except Exception:
            log.seek(0)
            print(f"--- the end of the log of {command[0]}\n{log.read()[-3000:]}", file=sys.stderr)
            raise
        finally:
            with contextlib.suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()


def put_once_it_is_up(url, headers=None, body=b""):
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    deadline = time.monotonic() + START_LIMIT_S
    while True:
        try:
            return opener.open(urllib.request.Request(url, body, headers or {}, method="PUT"), timeout=10).close()
        except OSError as error:
            # An attempt that seemed to fail has made it already.
            if isinstance(error, urllib.error.HTTPError) and error.code == 409:
                return
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)


@contextlib.contextmanager
def seaweedfs(program, directory):
    flags = [f"{part}.port{kind}" for part in ("master", "volume", "filer", "s3") for kind in ("", ".grpc")]
    ports = {flag: next(PORTS) for flag in flags}
    command = [program, "server", "-s3", f"-ip={HOST}", f"-ip.bind={HOST}", f"-dir={directory}"]
    command += ["-master.telemetry=false", "-master.volumeSizeLimitMB=256", "-volume.max=32"]
    command += ["-volume.minFreeSpace=100MiB", "-s3.port.iceberg=0", "-s3.port.lance=0"]
    command += [f"-{flag}={port}" for flag, port in ports.items()]
    endpoint = f"http://{HOST}:{ports['s3.port']}"
    # With no keys of its own it lets anyone in.
    with running(command, directory, {}):
        put_once_it_is_up(f"{endpoint}/{NAME}")
        # It answers some time before it can store anything.
        put_once_it_is_up(f"{endpoint}/{NAME}/ready", body=b"ready" * 1000)
        yield {"ROOST_TEST_BUCKET": f"s3://{NAME}", "ROOST_TEST_ENDPOINT": endpoint}


@contextlib.contextmanager
def azurite(program, directory):
    key = secrets.token_bytes(32)
    key_text = base64.b64encode(key).decode()
    port = next(PORTS)
    command = [program, f"--blobHost={HOST}", f"--blobPort={port}", "--inMemoryPersistence"]
    command += ["--disableTelemetry", "--silent", "--skipApiVersionCheck"]
    endpoint = f"http://{HOST}:{port}/{NAME}"

    content_type = "application/octet-stream"
    headers = {"x-ms-date": email.utils.formatdate(usegmt=True), "x-ms-version": "2023-11-03"}
    signed = ["PUT", *[""] * 4, content_type, *[""] * 6, *(f"{name}:{value}" for name, value in headers.items())]
    signed += [f"/{NAME}/{NAME}/{NAME}", "restype:container"]
    signature = base64.b64encode(hmac.digest(key, "\n".join(signed).encode(), "sha256")).decode()
    headers |= {"Authorization": f"SharedKey {NAME}:{signature}", "Content-Type": content_type}

    with running(command, directory, {"AZURITE_ACCOUNTS": f"{NAME}:{key_text}"}):
        put_once_it_is_up(f"{endpoint}/{NAME}?restype=container", headers)
        yield {
            "ROOST_TEST_BUCKET": f"az://{NAME}",
            "ROOST_TEST_ENDPOINT": endpoint,
            "AZURE_STORAGE_ACCOUNT_NAME": NAME,
            "AZURE_STORAGE_ACCOUNT_KEY": key_text,
            "ROOST_BUCKET_WRITES_PER_S": ONE_THREADS_WRITES_PER_S,
        }


@contextlib.contextmanager
def google(program, directory):
    port = next(PORTS)
    endpoint = f"http://{HOST}:{port}"
    with running([sys.executable, program, str(port)], directory, {}):
        put_once_it_is_up(f"{endpoint}/{NAME}/ready")
        yield {"ROOST_TEST_BUCKET": f"gs://{NAME}", "ROOST_TEST_ENDPOINT": endpoint}


def main(weed, azurite_blob, *command):
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    # Real credentials are none of these stores' business.
    for name in [name for name in os.environ if name.startswith(("AWS_", "AZURE_", "GOOGLE_"))]:
        del os.environ[name]
    stand_in = os.path.join(os.path.dirname(__file__), "gcs.py")
    for store, program in ((seaweedfs, weed), (azurite, azurite_blob), (google, stand_in)):
        print(f"-- {store.__name__}", flush=True)
        with tempfile.TemporaryDirectory() as directory, store(os.path.abspath(program), directory) as env:
            subprocess.run(command, env=os.environ | env, check=True)


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
