declare module "go:wasm_exec"; // the glue that comes with Go; see build.js
declare module "*.css";
