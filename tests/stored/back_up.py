"""Has a real build back up a stored bucket, and saves that backup.

    python3 tests/stored/back_up.py DIR_WITH_THE_BINARIES BUCKET NAME

The backup has the format of BUCKET, and must give the same rows and replies.
"""

import json
import subprocess
import sys
from pathlib import Path
from urllib.request import urlopen

HERE = Path(__file__).parent
sys.path.insert(0, str(HERE.parent / "repro"))
import layout  # noqa: E402
import stored  # noqa: E402
from fleet import BIN, KEYS, Fleet  # noqa: E402


def back_up(bucket: str, name: str) -> None:
    store = f"http://127.0.0.1:{Fleet().bucket_port}"
    stored.upload(bucket, f"{store}/live")
    places = ["--bucket", "s3://live", "--to", "s3://vault", "--endpoint", store]
    subprocess.run([BIN / "roost", "backup", *places], env=KEYS, check=True)
    keys = layout.sizes(lambda query: urlopen(f"{store}/vault{query}").read().decode())
    objects = {key: urlopen(f"{store}/vault/{key}").read() for key in keys}
    manifest = json.loads((HERE / f"{bucket}.json").read_text())
    # A backup has no history, so it lacks the earlier states that the bucket's test imports.
    past = manifest.pop("past", {})
    manifest["rows"] = {db: rows for db, rows in manifest["rows"].items() if db not in past}
    manifest["objects"] = [f"{key} {len(content)}" for key, content in objects.items()]
    (HERE / f"{name}.bin").write_bytes(b"".join(objects.values()))
    (HERE / f"{name}.json").write_text(json.dumps(manifest, indent=1) + "\n")


if __name__ == "__main__":
    back_up(sys.argv[2], sys.argv[3])
