// Goes in front of the package's worker. It reports how durable each write is asked to be, and fails it when told to.
{
  const transaction = IDBDatabase.prototype.transaction;
  let failing = false;
  IDBDatabase.prototype.transaction = function (...args) {
    const t = transaction.apply(this, args);
    if (t.mode === "readwrite") {
      try {
        const request = new XMLHttpRequest();
        request.open("POST", `/disk${location.search}&durability=${t.durability}`, false);
        request.send();
        failing = JSON.parse(request.responseText);
      } catch {} // its tab is going, and the disk stays as it was
      if (failing) queueMicrotask(() => t.abort());
    }
    return t;
  };
}
