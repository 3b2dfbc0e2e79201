type Cache<K, V> = { get(key: K): V | undefined; has(key: K): boolean; set(key: K, value: V): unknown };

/** Returns what a cache has for a key, and makes that the first time. */
export function remember<K, V>(cache: Cache<K, V>, key: K, make: () => V): V {
  const known = cache.get(key);
  if (known !== undefined || cache.has(key)) return known as V;
  const made = make();
  cache.set(key, made);
  return made;
}
