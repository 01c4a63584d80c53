// Values under the right `own`, whose first line is `SUBJECT` or `SUBJECT<TAB>EXPIRY_MS`.

export interface OwnedValue {
  readonly subject: string;
  /** The network time from which any member may replace the value; null for never. */
  readonly expiryMs: number | null;
  readonly content: string;
}

const OWNER_LINE = /^([^\p{Cc}\p{Cs}]+)(?:\t([0-9]{1,15}))?(?:\n|$)/u;

/** Returns null if `value` is null or has no valid owner line. */
function parseValue(value: string | null): OwnedValue | null {
  const [line, subject, expiry] = OWNER_LINE.exec(value ?? "") ?? [];
  if (value === null || line === undefined || subject === undefined) {
    return null;
  }
  return { subject, expiryMs: expiry ? Number(expiry) : null, content: value.slice(line.length) };
}

function encodeValue(subject: string, expiryMs: number | null, content: string): string {
  if (parseValue(subject)?.subject !== subject) {
    throw new RangeError("subject must not be empty or have a control character");
  }
  const line = expiryMs === null ? subject : `${subject}\t${expiryMs}`;
  if (parseValue(line)?.expiryMs !== expiryMs) {
    throw new RangeError(`expiryMs must be null or have 1 to 15 digits, got ${expiryMs}`);
  }
  return `${line}\n${content}`;
}

export const OwnedValue = { encodeValue, parseValue };
