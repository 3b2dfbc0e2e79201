// Goes in front of the package's worker. It reports how durable each write is asked to be, and fails it when told to.
{
  const transaction = IDBDatabase.prototype.transaction;
  IDBDatabase.prototype.transaction = function (...args) {
    const t = transaction.apply(this, args);
    if (t.mode === "readwrite") {
      const request = new XMLHttpRequest();
      request.open("POST", `/disk${location.search}&durability=${t.durability}`, false);
      request.send();
      if (JSON.parse(request.responseText)) queueMicrotask(() => t.abort());
    }
    return t;
  };
}
