/** Sends a request once, and says how far it got. It needs only the standard `fetch`. */

export interface Send {
  method: string;
  url: string;
  headers: Record<string, string>;
  body: string | Blob | undefined;
  /** How long the node may be silent. */
  waitMs: number;
  /** Whether a file may still go on being sent. */
  mayUpload: () => boolean;
  signal?: AbortSignal | undefined;
}

export interface Reply {
  url: string;
  status: number;
  headers: Headers;
  body: Uint8Array<ArrayBuffer>[];
}

export interface NoReply {
  /** After `unreached` and `untrusted`, none of the request was sent. */
  breakdown: "unreached" | "untrusted" | "silent" | "broken";
  message: string;
}

const PART_BYTES = 256 << 10;
const UNREACHED = /^(ECONNREFUSED|ENOTFOUND|EAI_AGAIN|UND_ERR_CONNECT_TIMEOUT)$/;
const UNTRUSTED = /CERT|UNABLE_TO_VERIFY/;

export async function send({
  url,
  waitMs,
  mayUpload,
  signal,
  ...request
}: Send): Promise<Reply | NoReply> {
  const silence = new AbortController();
  const abort = (): void => silence.abort();
  let timer = setTimeout(abort, signal?.aborted ? 0 : waitMs);
  signal?.addEventListener("abort", abort);
  let isOver = false;
  const noteProgress = (): void => {
    clearTimeout(timer);
    if (!isOver) timer = setTimeout(abort, waitMs);
  };
  try {
    const upload = watched(request, () => (mayUpload() ? noteProgress() : silence.abort()));
    const response = await fetch(url, { ...upload, redirect: "manual", signal: silence.signal });
    const body: Uint8Array<ArrayBuffer>[] = [];
    const reader = response.body?.getReader();
    for (let chunk = await reader?.read(); chunk?.value; chunk = await reader?.read()) {
      body.push(chunk.value);
      noteProgress();
    }
    return { url, status: response.status, headers: response.headers, body };
  } catch (error) {
    if (silence.signal.aborted) return { breakdown: "silent", message: "the node did not answer" };
    return breakdownOf(error as Error);
  } finally {
    isOver = true;
    signal?.removeEventListener("abort", abort);
    clearTimeout(timer);
  }
}

/** Reports each part of a file as it is taken. A browser cannot stream a request to every server. */
function watched(
  request: Pick<Send, "method" | "headers" | "body">,
  onPart: () => void,
): RequestInit {
  const { body: file, headers } = request;
  if (!(file instanceof Blob && globalThis.process?.versions?.node)) return request;
  let sent = 0;
  const body = new ReadableStream<Uint8Array>({
    async pull(stream): Promise<void> {
      onPart();
      stream.enqueue(new Uint8Array(await file.slice(sent, sent + PART_BYTES).arrayBuffer()));
      sent += PART_BYTES;
      if (sent >= file.size) stream.close();
    },
  });
  const streamed = {
    body,
    duplex: "half",
    headers: { ...headers, "Content-Length": `${file.size}` },
  };
  return { ...request, ...streamed };
}

/** The body, if it is a JSON object. A proxy's own page is not. */
export function jsonOf(
  { body }: Reply,
  edit = (text: string) => text,
): Record<string, unknown> | undefined {
  const decoder = new TextDecoder();
  const parts = body.map((chunk, index) =>
    decoder.decode(chunk, { stream: index < body.length - 1 }),
  );
  try {
    return Object(JSON.parse(edit(parts.join(""))));
  } catch {
    return undefined;
  }
}

/** A browser never says why a request failed, so there every failure counts as `broken`. */
function breakdownOf(error: Error): NoReply {
  const cause = (error.cause ?? error) as { code?: string; syscall?: string; message?: string };
  const code = String(cause.code);
  const message = cause.message || code;
  if (UNREACHED.test(code) || cause.syscall === "connect")
    return { breakdown: "unreached", message };
  return { breakdown: UNTRUSTED.test(code) ? "untrusted" : "broken", message };
}
