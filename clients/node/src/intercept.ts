/** Has `wrapper` run in place of one object's method, which it gets with the arguments bound. */
export function intercept(
  target: object,
  name: PropertyKey,
  wrapper: (inner: () => object, args: unknown[]) => object,
): object {
  const inner = Reflect.get(target, name) as (...args: unknown[]) => object;
  const value = (...args: unknown[]): object => wrapper(() => inner.apply(target, args), args);
  return Object.defineProperty(target, name, { value, configurable: true, writable: true });
}
