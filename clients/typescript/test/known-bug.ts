import assert from "node:assert/strict";
import { test } from "node:test";

/**
 * Declares the test of an open bug. It is skipped if `getResult` returns `knownWrongResult`, and
 * fails on any error and any other result, including `correctResult`.
 */
export function testKnownBug<T>(
  title: string,
  bug: { name: string; correctResult: T; knownWrongResult: T },
  getResult: () => Promise<T>,
): void {
  test(title, async (context) => {
    const result = await getResult();

    assert.notDeepEqual(result, bug.correctResult, `${bug.name} is fixed; make this a plain test`);
    assert.deepEqual(result, bug.knownWrongResult);
    context.skip(`known bug ${bug.name}`);
  });
}
