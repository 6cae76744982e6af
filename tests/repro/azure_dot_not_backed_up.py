"""Azure drops the dots that end a blob's name, and a database's name may end in one. `acme-inc.` then takes and keeps writes,
but its record is listed under another name. Listings and `verify` pass it over, and `roost backup` succeeds without it.
With --earlier, the databases are stored as an earlier release stored them, under names that include one which is now refused.
With --crowded as well, that name follows five in its shard whose keys could also have lost a dot (azure_listing_drops_dots).
"""
import http.client, http.server, json, re, subprocess, sys, threading
from datetime import datetime
from urllib.parse import parse_qsl, quote, unquote, urlencode, urlsplit
from urllib.request import Request, urlopen
import layout
from fleet import BIN, KEYS, Fleet, free_port, rows, verdict

CONTROL, EARLIER = "--control" in sys.argv, "--earlier" in sys.argv
AZURE = {"AZURE_STORAGE_ACCOUNT_NAME": "x", "AZURE_STORAGE_ACCOUNT_KEY": "eA=="}


def azure(bucket_port):
    """The port of a proxy that speaks Azure's Blob API. As Azure does, it drops the dots that end a blob's name.

    learn.microsoft.com/rest/api/storageservices/naming-and-referencing-containers--blobs--and-metadata#blob-names
    github.com/Azure/azure-sdk-for-java/issues/36674
    """
    def s3(method, path, query="", body=None, headers={}):
        path = quote(unquote(path) if CONTROL else unquote(path).rstrip("."))
        connection = http.client.HTTPConnection("127.0.0.1", bucket_port)
        connection.request(method, path + query, body, headers)
        reply = connection.getresponse()
        kept = {k: v for k, v in reply.getheaders() if k.lower() in ("etag", "last-modified", "content-range")}
        return reply.status, kept, reply.read()

    def listing(path, query):
        asked = {"list-type": 2, "prefix": query.get("prefix", ""), "start-after": query.get("marker") or query.get("startFrom", "")}
        text, blobs, key = s3("GET", path, "?" + urlencode(asked))[2].decode(), "", ""
        for entry in re.findall("<Contents>(.*?)</Contents>", text):
            key, date, tag, size = (re.search(f"<{it}>(.*?)<", entry)[1] for it in ("Key", "LastModified", "ETag", "Size"))
            blobs += (f"<Blob><Name>{key}</Name><Properties><Last-Modified>{datetime.fromisoformat(date[:19]):%a, %d %b %Y %T} GMT</Last-Modified>"
                      f"<Etag>{tag}</Etag><Content-Length>{size}</Content-Length><Content-Type>x/y</Content-Type></Properties></Blob>")
        marker = key if "<IsTruncated>true" in text else ""
        return 200, {}, f"<EnumerationResults><Blobs>{blobs}</Blobs><NextMarker>{marker}</NextMarker></EnumerationResults>".encode()

    def batch(body):
        parts = ""
        for number, path in enumerate(re.findall(r"DELETE (\S+)", body.decode())):
            s3("DELETE", path)
            parts += f"--b\r\nContent-Type: application/http\r\nContent-ID: {number}\r\n\r\nHTTP/1.1 202 Accepted\r\nx-ms-version: 1\r\n\r\n"
        return 202, {"Content-Type": "multipart/mixed; boundary=b"}, (parts + "--b--").encode()

    class Proxy(http.server.BaseHTTPRequestHandler):
        protocol_version, wbufsize, log_message = "HTTP/1.1", -1, lambda *_: None

        def do_GET(self):
            url, body = urlsplit(self.path), self.rfile.read(int(self.headers.get("Content-Length", 0)))
            query = dict(parse_qsl(url.query))
            passed = {k: v for k, v in self.headers.items() if k.lower() in ("range", "if-match", "if-none-match")}
            if "restype" in query:
                kind = query.get("comp")
                status, headers, body = listing(url.path, query) if kind == "list" else batch(body) if kind else (200, {}, b"")
            else:
                status, headers, body = s3(self.command.replace("HEAD", "GET"), url.path, "", body, passed)
                if status == 200 and self.command == "PUT":
                    status = 201
                if status == 412 and "if-none-match" in self.headers:
                    status = 409
                if code := {404: "BlobNotFound", 409: "BlobAlreadyExists", 412: "ConditionNotMet"}.get(status):
                    body = f"<Error><Code>{code}</Code></Error>".encode()
            self.send_response_only(status)
            for header in {**headers, "Content-Length": len(body)}.items():
                self.send_header(*header)
            self.end_headers()
            self.wfile.write(body * (self.command != "HEAD"))

        do_HEAD = do_PUT = do_POST = do_DELETE = do_GET

    class Server(http.server.ThreadingHTTPServer):
        request_queue_size, handle_error = 512, lambda *_: None

    server = Server(("127.0.0.1", free_port()), Proxy)
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return server.server_port


fleet = Fleet()
port = azure(fleet.bucket_port)


def roost(*words):
    done = subprocess.run([BIN / "roost", *words, "--bucket", "az://repro/live", "--endpoint", f"http://127.0.0.1:{port}"],
                          env={"HOME": str(fleet.dir), **AZURE}, capture_output=True, text=True, timeout=90)
    print(words[0], done.returncode, (done.stdout + done.stderr).strip()[-300:])
    return done.returncode


def one_by_one(prefix):
    after = ""
    while after is not None:
        page = json.loads(fleet.http(0, "GET", f"/db?limit=1&prefix={prefix}" + (after and f"&after={after}"))[1])
        yield from page["databases"]
        after = page["next"]


names = ["acme", "acme-inc."]
if EARLIER:
    names = sorted([*names, "acme-1.", "acme-inc", "acme-inc-2", "acme-inc...", "acme-inc.x", *(f"acme-inc-{i}." for i in range(8))])
    if "--crowded" in sys.argv:  # With a final dot or without, each of these hashes to the first shard.
        names = ["acme", "acme-18123", "acme-24091", "acme-27321", "acme-28335", "acme-31632", "acme-36359."]
    # A store that keeps the dots takes every name. They are dropped from its keys below.
    fleet.start(0, env={**KEYS, "ROOST_TEST_FORMAT": "4"}, bucket="s3://repro/live")
else:
    fleet.start(0, env=AZURE, endpoint=port, bucket="az://repro/live")
fill = "CREATE TABLE t(x)", "INSERT INTO t VALUES ('paid')", f"CREATE TABLE u AS {rows(100, 3000)}"
written = [name for name in names if fleet.sql(0, name, *fill) == (200, [[], [], []])]
assert "acme" in written
if EARLIER:
    assert all(fleet.http(0, "GET", f"/db/{name}/file")[0] == 200 for name in written)  # This writes their layers.
    fleet.nodes[0].terminate()
    fleet.nodes[0].wait()
    store = f"http://127.0.0.1:{fleet.bucket_port}/repro"
    urlopen(Request(f"{store}/live/home/place", method="DELETE"))  # No earlier release says where its fleet is.
    for key in layout.sizes(lambda query: urlopen(store + query).read().decode()):
        if key.endswith(".") and not CONTROL:
            urlopen(Request(f"{store}/{key.rstrip('.')}", urlopen(f"{store}/{key}").read(), method="PUT"))
            urlopen(Request(f"{store}/{key}", method="DELETE"))
    fleet.start(0, env=AZURE, endpoint=port, bucket="az://repro/live")
listed = json.loads(fleet.http(0, "GET", "/db")[1])["databases"]
if sorted(listed) != written:
    verdict(False, f"{written} were written, and {listed} are listed")
for prefix in "acme", "acme-inc.":
    if (paged := list(one_by_one(prefix))) != [name for name in written if name.startswith(prefix)]:
        verdict(False, f"{written} were written, and pages of one with the prefix {prefix} have {paged}")
roost("verify")
if roost("backup", "--to", "az://repro/backup"):
    verdict(sorted(listed) == written, f"the backup said that it failed; {written} were written and {listed} are listed")
fleet.kill(0)
fleet.start(1, env=AZURE, endpoint=port, bucket="az://repro/backup")
restored = {name: fleet.sql(1, name, "SELECT x FROM t") for name in written}
verdict(sorted(listed) == written and all(it == (200, [[["paid"]]]) for it in restored.values()),
        f"{written} were written, {listed} are listed, and the backup, which succeeded, has {restored}")
