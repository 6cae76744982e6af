"""A node whose data directory was last used in another fleet reports that fleet's crashes as its own, and a sound database is held.

The file that a crashed node leaves does not say which fleet it is of. It is written by hand here, so that no build with deliberate crashes is needed.
"""
from fleet import *
import zlib

fleet = Fleet(nodes=1)
bucket = http.client.HTTPConnection("127.0.0.1", fleet.bucket_port)
bucket.request("GET", "/repro/fleet")
version = bucket.getresponse().read()[4:5]
crash = lambda n: bytes([n, 2]) + b"n0" + bytes([1, 1, 0, 127, 0, 0, 1, 0, 0, 2]) + b"db" + bytes([0, n, n, 0])
report = b"crsh" + version + b"\x02" + crash(1) + crash(2)
fleet.kill(0)
(fleet.dir / "n0" / "crash").write_bytes(report + zlib.crc32(report).to_bytes(4, "little"))

fleet.start(0, bucket="s3://repro/another")
status = fleet.sql(0, "db", "SELECT 1")[0]
assert status in (200, 403), status
verdict(status == 200, f"the first request to a new fleet, on a directory from an old one, got {status}")
