"""With ROOST_ENDPOINT or ROOST_STORE_IS_CONFIGURED=true in the environment, as commands.md and bucket.md advise, `roost backup` works,
but `roost backup restore`, `list` and `get` exit 2 with "required argument was not provided: bucket" (or "to"), although it was given.
The variable fills part of the parent command's `Option<Place>` or `Option<Target>`, so clap demands the rest. With --control the flags are used."""
import subprocess, sys
from fleet import BIN, KEYS, Fleet, verdict

fleet = Fleet()
fleet.start(0, bucket="s3://repro/live")
assert fleet.sql(0, "a", "CREATE TABLE t(x)")[0] == 200
endpoint, failures = f"http://127.0.0.1:{fleet.bucket_port}", []
for n, (env, flags) in enumerate([({"ROOST_ENDPOINT": endpoint}, []), ({"ROOST_STORE_IS_CONFIGURED": "true"}, ["--endpoint", endpoint]),
                                  ({"ROOST_BUCKET": "s3://repro/live"}, ["--endpoint", endpoint])]):
    if "--control" in sys.argv:
        env, flags = {}, ["--endpoint", endpoint]
    roost = lambda *words: subprocess.run([BIN / "roost", *words, *flags], capture_output=True, text=True, cwd=fleet.dir, env=KEYS | env)
    assert roost("backup", "--bucket", "s3://repro/live", "--to", "s3://repro/vault").returncode == 0
    for words in (["list"], ["get", "policy", f"policy{n}"], ["restore", "--to", f"s3://repro/restored{n}"]):
        if (ran := roost("backup", *words, "--bucket", "s3://repro/vault")).returncode:
            failures.append(f"with {list(env)} `backup {words[0]}` exits {ran.returncode}: {ran.stderr.splitlines()[0]}")
verdict(not failures, "; ".join(failures) or "list, get and restore work")
