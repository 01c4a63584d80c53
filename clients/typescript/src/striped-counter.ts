const MAX_STRIPE_COUNT = 1_024;

/**
 * A number that is the sum of several records, its stripes, and so takes more additions a second than
 * one record. Stripe 7 of the counter "fees" has the key "fees/7". Add to `pickKey()`, and read the
 * total with `QuorateClient.getSum`. A bound of an addition applies to its stripe alone.
 */
export class StripedCounter {
  constructor(
    readonly name: string,
    readonly stripeCount: number,
  ) {
    if (name === "") {
      throw new RangeError("the name of the counter is empty");
    }
    if (!Number.isInteger(stripeCount) || stripeCount < 1 || stripeCount > MAX_STRIPE_COUNT) {
      throw new RangeError(`stripeCount must be from 1 to ${MAX_STRIPE_COUNT}, got ${stripeCount}`);
    }
  }

  /** Returns the key of a random stripe. The retry of a fixed request needs the same key. */
  pickKey(): string {
    return this.#formatKey(Math.floor(Math.random() * this.stripeCount));
  }

  /** Returns the keys of all stripes. */
  listKeys(): string[] {
    return Array.from({ length: this.stripeCount }, (_, index) => this.#formatKey(index));
  }

  #formatKey(index: number): string {
    return `${this.name}/${index}`;
  }
}
