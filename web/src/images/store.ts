// Where a laptop keeps images. It is a database of its own, so that a large write never delays a keystroke's.

/** An image that this laptop holds for one manuscript. */
export interface Held {
  name: string;
  src: string;
  /** Whether it was added or put in the text here, or the service has lost it, and the service has not saved it since. */
  unsent: boolean;
  /** When the text last showed it, give or take a day, in Unix milliseconds. */
  shown: number;
}

export const keyOf = ({ name, src }: Pick<Held, "name" | "src">) => `${src} ${name}`;

export interface ImageStore {
  list(): Promise<Held[]>;
  read(image: Held): Promise<Uint8Array<ArrayBuffer> | undefined>;
  /**
   * Resolves when the change would survive a loss of power. Without bytes, those already stored stay. If there are none,
   * as when it has just been removed, the image is not held, and it resolves with false.
   */
  write(image: Held, bytes?: Uint8Array<ArrayBuffer>): Promise<boolean>;
  remove(image: Held): Promise<void>;
  /** Calls back when another tab, or the browser, has changed something. */
  onChange?(listener: () => void): void;
  close(): Promise<void>;
}
