// Numbers for people. Each takes null for "none".

const orDash = (format) => (value) => (value == null ? "–" : format(value));
const digits = (value, most) => value.toLocaleString("en", { maximumFractionDigits: most });
const short = (value) => digits(value, value < 10 ? 1 : 0);

export const count = orDash(short);
export const percent = orDash((ratio) => `${digits(ratio * 100, 0)}%`);
export const wait = orDash((ms) => (ms < 1000 ? `${short(ms)} ms` : `${short(ms / 1000)} s`));
export const compact = (value) => (value < 1000 ? digits(value, 2) : `${digits(value / 1000, 1)}k`);

export const bytes = orDash((size) => {
  const power = Math.floor(Math.log2(Math.max(size, 1)) / 10);
  return `${short(size / 1024 ** power)} ${["B", "KiB", "MiB", "GiB", "TiB"][power]}`;
});

export function span(ms) {
  const units = [["d", 86_400_000], ["h", 3_600_000], ["min", 60_000], ["s", 1000]];
  const [unit, size] = units.find(([, size]) => ms >= 2 * size) ?? units.at(-1);
  return `${Math.max(0, Math.floor(ms / size))} ${unit}`;
}

export const clock = (ms) => new Date(ms).toLocaleTimeString("en-GB");
/** Takes milliseconds or an RFC 3339 time, and gives it in the browser's zone. */
export const moment = orDash((time) => new Date(time).toLocaleString("en-GB", { dateStyle: "medium", timeStyle: "medium" }));
/** The same with its milliseconds, which tell apart the transactions of one second. */
export const exactMoment = (time) => `${moment(time)}.${String(new Date(time).getMilliseconds()).padStart(3, "0")}`;
export const plural = (number, noun) => `${count(number)} ${noun}${number === 1 ? "" : "s"}`;
