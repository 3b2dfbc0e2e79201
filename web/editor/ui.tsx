// Small parts that every screen uses.

import { X, type IconNode } from "lucide";
import { h, type ComponentChildren } from "preact";
import { useEffect, useLayoutEffect, useRef, useState } from "preact/hooks";
import { colorOf } from "../src/prosemirror/index.js";

export const Icon = ({ of }: { of: IconNode }) => (
  <svg class="icon" viewBox="0 0 24 24" aria-hidden="true">
    {of.map(([tag, attributes]) => h(tag, attributes as object))}
  </svg>
);

interface ToolProps {
  icon: IconNode;
  label: string;
  keys?: string;
  on?: boolean;
  disabled?: boolean;
  class?: string;
  onClick(): void;
}

const mod = /Mac|iP/.test(navigator.platform) ? "⌘" : "Ctrl";

/** A button with an icon. It leaves the focus, and so the selection, where it is. */
export const Tool = ({ icon, label, keys, on, ...rest }: ToolProps) => (
  <button
    type="button"
    aria-label={label}
    aria-pressed={on}
    title={keys ? `${label} (${mod}+${keys})` : label}
    onMouseDown={(event) => event.preventDefault()}
    {...rest}
    class={`tool ${rest.class ?? ""}`}
  >
    <Icon of={icon} />
  </button>
);

export const Avatar = ({ name }: { name: string }) => (
  <span class="avatar" title={name} style={{ background: colorOf({ name }) }}>
    {[...name][0]?.toUpperCase() ?? "?"}
  </span>
);

interface Closable {
  title: string;
  onClose(): void;
  children: ComponentChildren;
}

const Heading = ({ title, onClose }: Omit<Closable, "children">) => (
  <header>
    <h2>{title}</h2>
    <Tool icon={X} label="Close" onClick={onClose} />
  </header>
);

export function Dialog({ title, onClose, children }: Closable) {
  const ref = useRef<HTMLDialogElement>(null);
  useLayoutEffect(() => {
    ref.current!.showModal();
    ref.current!.querySelector<HTMLElement>("input, .primary")?.focus();
  }, []);
  return (
    <dialog ref={ref} aria-label={title} onClose={onClose}>
      <Heading title={title} onClose={onClose} />
      {children}
    </dialog>
  );
}

export const Panel = ({ title, onClose, children }: Closable) => (
  <aside class="panel" aria-label={title}>
    <Heading title={title} onClose={onClose} />
    {children}
  </aside>
);

/** Asks before something that cannot be undone. Enter and Escape both say no. */
export function Confirm(props: Closable & { action: string; onConfirm(): void }) {
  return (
    <Dialog title={props.title} onClose={props.onClose}>
      <p>{props.children}</p>
      <footer>
        <button class="primary" onClick={props.onClose}>
          Keep it
        </button>
        <button onClick={() => (props.onClose(), props.onConfirm())}>{props.action}</button>
      </footer>
    </Dialog>
  );
}

/** A dialog that asks for one line. `onSubmit` returns what is wrong with it, if anything, or a promise that may fail. */
export function Prompt(
  props: Omit<Closable, "children"> & {
    label: string;
    value?: string;
    action: string;
    onSubmit(value: string): string | void | Promise<void>;
  },
) {
  const [value, setValue] = useState(props.value ?? "");
  const [problem, setProblem] = useState("");
  const submit = (event: Event) => {
    event.preventDefault();
    const wrong = props.onSubmit(value.trim());
    if (wrong instanceof Promise) wrong.then(props.onClose, (error) => setProblem(error.message));
    else if (wrong) setProblem(wrong);
    else props.onClose();
  };
  return (
    <Dialog title={props.title} onClose={props.onClose}>
      <form onSubmit={submit}>
        <label>
          {props.label}
          <input value={value} onInput={(event) => setValue(event.currentTarget.value)} />
        </label>
        {problem && <p class="problem">{problem}</p>}
        <footer>
          <button class="primary">{props.action}</button>
        </footer>
      </form>
    </Dialog>
  );
}

/** Renders again soon after a source calls back, but never in the frame that paints a keystroke. */
export function useRefresh(subscribe: (refresh: () => void) => (() => void)[], deps: unknown[], delay = 80): number {
  const [version, setVersion] = useState(0);
  useEffect(() => {
    let timer: number | undefined;
    const refresh = () => {
      timer ??= window.setTimeout(() => ((timer = undefined), setVersion((v) => v + 1)), delay);
    };
    const stops = subscribe(refresh);
    refresh();
    return () => (clearTimeout(timer), stops.forEach((stop) => stop()));
  }, deps);
  return version;
}

export function listen(
  target: EventTarget,
  type: string,
  listener: (event: never) => void,
  capture = false,
): () => void {
  target.addEventListener(type, listener as EventListener, capture);
  return () => target.removeEventListener(type, listener as EventListener, capture);
}

export const numbers = new Intl.NumberFormat("en");

export const plural = (n: number, thing: string) => `${numbers.format(n)} ${thing}${n === 1 ? "" : "s"}`;

export function bytes(n: number): string {
  const unit = Math.min(3, Math.floor(Math.log10(Math.max(n, 1)) / 3));
  return `${Number((n / 1000 ** unit).toPrecision(3))} ${["B", "kB", "MB", "GB"][unit]}`;
}

export function ago(milliseconds: number): string {
  const minutes = Math.floor((Date.now() - milliseconds) / 60_000);
  if (minutes < 1) return "just now";
  if (minutes < 60) return `${minutes} min ago`;
  return `${minutes < 1440 ? plural(Math.floor(minutes / 60), "hour") : plural(Math.floor(minutes / 1440), "day")} ago`;
}

export function download(name: string, content: string | Blob) {
  const href = URL.createObjectURL(new Blob([content]));
  Object.assign(document.createElement("a"), { href, download: name }).click();
  setTimeout(() => URL.revokeObjectURL(href), 60_000);
}
