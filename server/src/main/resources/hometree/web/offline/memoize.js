// Caches the results of asynchronous computations.
/**
 * Returns the promise that `results` has for `key`, or else that of `compute`. Forgets a failure.
 * @template Key, Result
 * @param {Map<Key, Promise<Result>>} results
 * @param {Key} key
 * @param {() => Promise<Result>} compute
 * @param {number} maxCount beyond it, the oldest result is removed
 */
export function memoizeResult(results, key, compute, maxCount = Infinity) {
  let result = results.get(key);
  if (!result) {
    results.set(key, (result = compute()));
    result.catch(() => results.delete(key));
    const [oldestKey = key] = results.keys();
    if (results.size > maxCount) results.delete(oldestKey);
  }
  return result;
}
