// What is used of the libraries that have no types of their own.

declare module "crc-32/crc32c.js" {
  const crc32c: { buf(bytes: Uint8Array): number };
  export default crc32c;
}

declare module "snappyjs" {
  const snappy: { uncompress(compressed: Buffer): Buffer };
  export default snappy;
}

// Its version is fixed, since 1.6 crashes Node 20.
declare module "fs-native-extensions" {
  export const tryLock: (descriptor: number) => boolean;
}
