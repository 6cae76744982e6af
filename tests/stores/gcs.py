#!/usr/bin/env python3
"""A stand-in for Google Cloud Storage, in memory, since its emulators lack the XML API that a node uses.

    tests/stores/gcs.py PORT

It follows Google's documents where they differ from S3's: a write's only condition is a generation, an ETag is a hash of the
content, and a batch of deletes is a multipart request to the JSON API. It checks no credentials and limits no rate.
So it shows that a node speaks the dialect as we read it, and nothing about the real store.
"""

import hashlib
import itertools
import re
import sys
import threading
from datetime import UTC, datetime
from email.utils import format_datetime
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import NamedTuple
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

PAGE_KEYS, BATCH_KEYS = 1000, 100


class Object(NamedTuple):
    body: bytes
    generation: int
    written: datetime

    def headers(self):
        etag = f'"{hashlib.md5(self.body).hexdigest()}"'
        date = format_datetime(self.written, usegmt=True)
        return {"ETag": etag, "x-goog-generation": self.generation, "Last-Modified": date}


objects, generations, lock = {}, itertools.count(1_800_000_000_000_000), threading.Lock()


def xml(status, text):
    return status, {"Content-Type": "application/xml"}, f"<?xml version='1.0' encoding='UTF-8'?>{text}".encode()


def error(status, code):
    return xml(status, f"<Error><Code>{code}</Code></Error>")


def write(key, body, condition):
    if condition is not None and int(condition) != (objects[key].generation if key in objects else 0):
        return error(412, "PreconditionFailed")
    objects[key] = Object(body, next(generations), datetime.now(UTC))
    return 200, objects[key].headers(), b""


def read(key, wanted):
    if not (found := objects.get(key)):
        return error(404, "NoSuchKey")
    if not wanted:
        return 200, found.headers(), found.body
    first, last = map(int, wanted.removeprefix("bytes=").split("-"))
    if not (part := found.body[first : last + 1]):
        return error(416, "InvalidRange")
    return 206, found.headers() | {"Content-Range": f"bytes {first}-{first + len(part) - 1}/{len(found.body)}"}, part


def listing(query):
    after = query.get("continuation-token") or query.get("start-after", "")
    keys = sorted(key for key in objects if key.startswith(query.get("prefix", "")) and key > after)
    page = keys[: min(PAGE_KEYS, int(query.get("max-keys", PAGE_KEYS)))]
    text = f"<IsTruncated>{str(page != keys).lower()}</IsTruncated>"
    if page != keys:
        text += f"<NextContinuationToken>{escape(page[-1])}</NextContinuationToken>"
    for key in page:
        text += f"<Contents><Key>{escape(key)}</Key><Size>{len(objects[key].body)}</Size>"
        text += f"<LastModified>{objects[key].written:%Y-%m-%dT%H:%M:%S}.000Z</LastModified></Contents>"
    return xml(200, f"<ListBucketResult>{text}</ListBucketResult>")


def delete_batch(body):
    parts = re.findall(r"Content-ID: <(.*?)>\s+DELETE /storage/v1/b/[^/]+/o/(\S+)", body.decode())
    if len(parts) > BATCH_KEYS:
        return error(400, "InvalidArgument")
    text = ""
    for part, key in parts:
        status = "204 No Content" if objects.pop(unquote(key), None) else "404 Not Found"
        text += f"--batch\r\nContent-Type: application/http\r\nContent-ID: <response-{part}>\r\n\r\nHTTP/1.1 {status}\r\n\r\n\r\n"
    return 200, {"Content-Type": "multipart/mixed; boundary=batch"}, f"{text}--batch--\r\n".encode()


def answer(method, path, headers, body):
    url = urlsplit(path)
    key, query = unquote(url.path[1:].partition("/")[2]), dict(parse_qsl(url.query))
    if (method, url.path) == ("POST", "/batch/storage/v1"):
        return delete_batch(body)
    if method == "GET" and query.get("list-type") == "2":
        return listing(query)
    if method in ("GET", "HEAD") and key:
        return read(key, headers["Range"])
    if method == "PUT" and key and (source := headers["x-goog-copy-source"]):
        if not (found := objects.get(unquote(source).lstrip("/").partition("/")[2])):
            return error(404, "NoSuchKey")
        if int(headers.get("x-goog-copy-source-if-generation-match", found.generation)) != found.generation:
            return error(412, "PreconditionFailed")
        write(key, found.body, None)
        return xml(200, "<CopyObjectResult></CopyObjectResult>")
    if method == "PUT" and key:
        return write(key, body, headers["x-goog-if-generation-match"])
    if method == "DELETE" and key:
        return (204, {}, b"") if objects.pop(key, None) else error(404, "NoSuchKey")
    # As for credentials that may use objects, and not read the bucket's settings.
    return error(403, "AccessDenied")


class Handler(BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    def handle_any(self):
        size = int(self.headers.get("Content-Length", 0))
        # A sender that was killed leaves half a body.
        if len(body := self.rfile.read(size)) < size:
            return
        with lock:
            status, headers, body = answer(self.command, self.path, self.headers, body)
        self.send_response_only(status)
        for name, value in (headers | {"Content-Length": len(body)}).items():
            self.send_header(name, value)
        self.end_headers()
        if self.command != "HEAD":
            self.wfile.write(body)

    do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = handle_any


class Server(ThreadingHTTPServer):
    request_queue_size = 512


if __name__ == "__main__":
    Server(("127.0.0.1", int(sys.argv[1])), Handler).serve_forever()
