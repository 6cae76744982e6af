"""A node has so many databases awake that it makes a will, and one of them is deleted. Once that is answered, its rows can still be read from the bucket:
a sheet has a copy of its record, and the term's record has its key. Each `killed` restarts the node before the deletion.
The script first reads such a copy, to show that it can. Needs libcrypto.

Breaks docs/api.md: "the data cannot be read from the bucket once the deletion is answered, since its keys have gone".
"""
import ctypes, ctypes.util, io, struct, sys, time
import layout
from fleet import Fleet, each, verdict

crypto = ctypes.CDLL(ctypes.util.find_library("crypto"))


def decrypt(key: bytes, nonce: bytes, piece: bytes) -> bytes:
    """AES-256-GCM is a counter that starts at 2. The tag is not checked."""
    schedule, block, plain = ctypes.create_string_buffer(256), ctypes.create_string_buffer(16), b""
    crypto.AES_set_encrypt_key(key, 256, schedule)
    for at in range(0, len(piece), 16):
        crypto.AES_encrypt(nonce + bytes(4) + (2 + at // 16).to_bytes(4, "big"), block, schedule)
        plain += bytes(a ^ b for a, b in zip(piece[at:at + 16], block.raw))
    return plain


def objects(kind: str) -> list[bytes]:
    found = (fleet.ask_bucket("GET", f"/repro/{key}") for key in fleet.keys() if layout.selects(kind, key))
    return [body for status, body in found if status == 200]


def pieces(bundle: bytes) -> list[tuple[bytes, bytes]]:
    """The number and the body of each record in a bundle."""
    at, found = 1 + bundle[0], []
    at += 4 + int.from_bytes(bundle[at:at + 4], "little")
    while at < len(bundle):
        end = at + 16 + int.from_bytes(bundle[at + 4:at + 8], "little")
        found.append((bundle[at + 8:at + 16], bundle[at + 16:end]))
        at = end
    return found


def blake3(key: bytes, message: bytes) -> bytes:
    """The keyed hash of one block."""
    words = list(struct.unpack("<16I", message.ljust(64, b"\0")))
    v = [*struct.unpack("<8I", key), 0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0, 0, len(message), 27]
    for _ in range(7):
        for k in range(8):
            a, b, c, d = (4 * row + (k + row * (k > 3)) % 4 for row in range(4))
            for x, y, z, word, bits in (a, b, d, words[2 * k], 16), (c, d, b, 0, 12), (a, b, d, words[2 * k + 1], 8), (c, d, b, 0, 7):
                v[x] = (v[x] + v[y] + word) % 2**32
                v[z] = ((v[z] ^ v[x]) * (2**32 + 1) >> bits) % 2**32
        words = [words[k] for k in (2, 6, 3, 10, 7, 0, 4, 13, 1, 11, 12, 5, 9, 14, 15, 8)]
    return struct.pack("<8I", *(v[k] ^ v[k + 8] for k in range(8)))


def keys_in(term: bytes) -> tuple[list[bytes], dict[int, bytes]]:
    """The keys of a term's sheets, and those of its copies by serial number."""
    body = io.BytesIO(term[5:])

    def number() -> int:
        [byte] = body.read(1)
        return byte if byte < 128 else byte - 128 + (number() << 7)

    if term[4] < 5:
        return [], {}
    for _ in range(2 * number() + 1):
        number()
    sheets = [([number() for _ in range(4)], body.read(32))[1] for _ in range(number())]
    return sheets, {number(): body.read(16) for _ in range(number())}


def readable_copies() -> int:
    """How many copies of the doomed database's record can be decrypted."""
    wills, found = list(map(keys_in, objects(layout.TERMS) + objects("heirs"))), 0
    for serial, body in (piece for bundle in objects(layout.PACKS) if bundle[6] == 3 for piece in pieces(bundle)):
        keys = (blake3(key, copy) for sheets, copies in wills if (copy := copies.get(int.from_bytes(serial, "little"))) for key in sheets)
        found += any(b"doomed" in decrypt(key, serial, body[:96]) and b"secret" in decrypt(key, serial, body) for key in keys)
    return found


def use_until_copied() -> None:
    before = readable_copies()
    for _ in range(15):
        each(lambda name: fleet.sql(0, name, "PRAGMA user_version = 1"), ["doomed", *names], 16)
        time.sleep(4)
        if readable_copies() > before:
            return
    assert before, "no sheet got a copy"


fleet, names = Fleet(), [f"db{k:03}" for k in range(300)]
fleet.start(0, "--bucket-writes-per-s", 60)
assert fleet.sql(0, "seed", "CREATE TABLE t AS SELECT 'a-secret-row'")[0] == 200
file = fleet.http(0, "GET", "/db/seed/file")[1]
assert fleet.http(0, "PUT", "/db/doomed/file", file)[0] == fleet.http(0, "DELETE", "/db/seed")[0] == 200
use_until_copied()
for death in range(sys.argv.count("killed")):
    if death:
        use_until_copied()
    fleet.kill(0)
    fleet.start(0, "--bucket-writes-per-s", 60)
assert any(fleet.http(0, "DELETE", "/db/doomed", headers={"Idempotency-Key": "k"})[0] == 200 for _ in range(5))
left = readable_copies()
verdict(not left, f"after its deletion was answered, {left} readable copies of the database's record had its row")
