"""The systemd unit named its certificate and key by `%d`. A systemd before 251, as on Ubuntu 22.04, drops a setting whose specifier it
does not know, so the node served plain HTTP and took tokens in the clear.

This gives a node the unit's TLS settings as such a systemd reads them. It must speak TLS where the credentials are, and refuse to start where
they are not, as before systemd 247. No systemd runs here, so the paths are moved under a folder of the test's.
"""
import re, ssl, subprocess, time, urllib.request
from pathlib import Path
from fleet import KEYS, Fleet, is_listening, verdict

SPECIFIERS = {"%n": "roost.service", "%N": "roost", "%t": "/run"}
unit = (Path(__file__).resolve().parents[2] / "deploy/roost.service").read_text()
fleet = Fleet()

settings = {}
for name, value in re.findall(r"(ROOST_TLS_\w+)=(\S+)", unit):
    if "%" not in (value := re.sub("%.", lambda it: SPECIFIERS.get(it[0], it[0]), value)):
        settings[name] = f"{fleet.dir}{value}"


def listens(i):
    fleet.start(i, env=KEYS | settings, wait=False)
    while fleet.nodes[i].poll() is None and not is_listening(fleet.ports[i]):
        time.sleep(0.1)
    return fleet.nodes[i].poll() is None


if listens(0):
    verdict(False, "a node listens with no certificate")

credentials = fleet.dir / "run/credentials/roost.service"
credentials.mkdir(parents=True)
subprocess.run("openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=roost -addext subjectAltName=IP:127.0.0.1 -keyout tls.key -out tls.crt".split(),
               cwd=credentials, check=True, capture_output=True)
if not listens(1):
    verdict(False, "a node does not find the credentials")
trust = urllib.request.HTTPSHandler(context=ssl.create_default_context(cafile=credentials / "tls.crt"))
reply = urllib.request.build_opener(trust, urllib.request.ProxyHandler({})).open(f"https://127.0.0.1:{fleet.ports[1]}/health", timeout=60)
verdict(reply.status == 200, f"a node refuses to start with no credentials, and answers {reply.status} over TLS with them")
